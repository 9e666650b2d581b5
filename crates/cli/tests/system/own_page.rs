//! A volunteer's page in a real browser, and its count of traffic against the network card's.

use anyhow::Result;
use rustix::process::Signal;
use sectionstore_lab::{Network, wait_for};
use sectionstore_node::{Limit, all_months, is_paused};

use crate::BINARY;
use crate::browser::Browser;
use crate::internet::Nat;
use crate::shell::{Shell, free_port};
use crate::village::Village;

/// A form that the browser may load anew at any moment is clicked in one step.
fn click(browser: &Browser, text: &str) -> Result<()> {
    let find = format!(
        "[...document.querySelectorAll('a, button')].find(it => it.textContent == {text:?})"
    );
    wait_for(text, || browser.eval(&format!("{find}.click()")).map(drop))
}

#[test]
fn a_volunteer_uses_the_page_and_another_site_cannot_even_with_its_address() -> Result<()> {
    let (network, shell) = (Network::start(BINARY, "--nodes 5 --elders 4")?, Shell::new());
    network.fill(30, 1 << 20, 5)?;
    let dir = network.nodes()?.remove(4).dir;
    let url = network.run(&["node", "page", "--dir", dir.to_str().unwrap()])?.trim().to_owned();
    let browser = Browser::new(900, 560)?;
    browser.open(&url)?;
    click(&browser, "Change limits")?;
    browser.shows("is now unlimited")?;
    browser.look("node-limits")?;
    browser.eval("document.querySelector('[name=capacity]').value = '2 GB'")?;
    browser.eval("document.querySelector('[name=monthly-traffic]').value = '500 GB'")?;
    click(&browser, "Save")?;
    browser.shows("of 500.0 GB")?;
    browser.shows("All is well")?;
    browser.look("node-page")?;
    click(&browser, "Pause")?;
    browser.shows("The node is paused")?;
    let phone = Browser::new(360, 740)?;
    phone.open(&url)?;
    phone.look("node-paused")?;
    click(&browser, "Resume")?;
    browser.shows("All is well")?;

    let port = free_port();
    let _site =
        shell.start(shell.bash(&format!("python3 -m http.server -b 127.0.0.1 {port}")), "log");
    wait_for("the other site", || shell.script(&format!("curl -s http://127.0.0.1:{port}/")))?;
    browser.open(&format!("http://127.0.0.1:{port}/"))?;
    let read = format!("fetch('{url}').then(it => it.text(), () => 'refused')");
    assert_eq!(browser.eval(&read)?, "refused");
    browser.eval(&format!(
        "fetch('{url}pause', {{ method: 'POST', mode: 'no-cors' }}).catch(() => 0)"
    ))?;
    let form =
        format!("<form method=post action={url}limits><input name=capacity value=1GB></form>");
    browser.eval(&format!("(document.body.innerHTML = '{form}', document.forms[0].submit())"))?;
    browser.shows("To open this node's page")?;

    // After rebinding, the site's scripts have the page's origin as far as the browser can tell.
    browser.open(&url.replace("127.0.0.1", "rebound.example"))?;
    browser.shows("To open this node's page")?;
    browser.eval(
        "(document.body.innerHTML = '<form method=post action=pause>', document.forms[0].submit())",
    )?;
    browser.until("location.pathname.endsWith('pause')")?;
    browser.shows("To open this node's page")?;
    assert!(!is_paused(&dir) && Limit::Capacity.get(&dir)? == Some(2_000_000_000));
    Ok(())
}

#[test]
fn the_keyboards_focus_outlasts_news_on_the_page_and_the_news_ends_with_the_node() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    let node = shell.spawn("node --dir founder", "log");
    let browser = Browser::new(900, 560)?;
    browser.open(&wait_for("the page", || shell.run("node page --dir founder"))?)?;
    browser.eval("document.querySelector('button').focus()")?;
    shell.run("node limit monthly-traffic 500GB --dir founder")?;
    shell.write("founder/upload-limit", "a lot");
    browser.shows("of 500.0 GB")?;
    browser.shows("The node keeps its last limit")?;
    assert_eq!(browser.eval("document.activeElement.localName")?, "button");
    node.end(Signal::TERM)?;
    browser.until("!document.body.innerText.includes('Change limits')")
}

#[test]
fn the_months_count_is_no_less_than_what_has_crossed_the_network_card() -> Result<()> {
    for nat in [Nat::Preserving, Nat::Random] {
        let village = Village::found(nat)?;
        village.founder.machine.run(
            "sectionstore steward grant > grant; head -c 48M /dev/urandom > scans
             sectionstore put scans --ticket ticket --grant grant",
        )?;
        let home = village.start_home("SECTIONSTORE_NODE_MONTHLY_TRAFFIC=500GB")?;
        home.await_adult()?;
        assert!(home.job.end(Signal::TERM)?.success());
        let counted: u64 =
            all_months(&home.machine.shell.path("node"))?.values().map(|it| it.used).sum();
        let crossed: u64 =
            home.machine.run("awk '/eth:/ { print $2 + $10 }' /proc/net/dev")?.parse()?;
        eprintln!("behind {nat:?}: {counted} bytes counted, and {crossed} crossed");
        // A hundredth of every allowance is kept back for what is not counted.
        assert!(
            crossed > 10_000_000 && (crossed / 100 * 99..crossed / 100 * 125).contains(&counted)
        );
    }
    Ok(())
}

#[test]
fn page_secret_in_arguments() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    let _node = shell.spawn("node --dir founder", "log");
    let url = wait_for("the page", || shell.run("node page --dir founder"))?;
    shell.write("xdg-open", "#!/bin/sh\necho \"$@\" >~/new; mv ~/new ~/opened");
    shell.script("install -Dt bin xdg-open")?;
    let at_terminal = "script -qec 'sectionstore node page --dir founder; sleep 1' /dev/null";
    shell.script(&format!("PATH=~/bin:$PATH {at_terminal}"))?;
    let opened = wait_for("the browser", || shell.script("cat opened"))?;
    assert!(!opened.contains(url.split('/').nth(3).unwrap()), "every user can read {opened}");

    assert!(crate::shell::is_private(opened.as_ref()));
    let browser = Browser::new(900, 560)?;
    browser.open(&format!("file://{opened}"))?;
    browser.shows("Change limits").map(drop)
}

/// The guide has the invite given as an argument.
#[test]
fn an_invite_is_not_in_the_list_of_processes() {
    let shell = Shell::new();
    shell.run("steward init --address 127.0.0.1:9").unwrap();
    let invite = shell.run("steward invite").unwrap();
    let line = format!("echo pid $$; exec sectionstore node --dir node --invite {invite}");
    let node = shell.start(shell.bash(&line), "log");
    let pid = node.says("pid ").unwrap();
    wait_for("the node", || Ok(sectionstore_node::Status::read(&shell.path("node"))?)).unwrap();
    let arguments = std::fs::read_to_string(format!("/proc/{}/cmdline", &pid[4..])).unwrap();
    assert!(!arguments.contains(&invite), "every user can read the invite");
}

#[test]
fn a_gateways_token_is_not_in_the_list_of_processes() -> Result<()> {
    let shell = Shell::new();
    let ticket = shell.run("steward init --address 127.0.0.1:9")?;
    let (grant, token, port) = (shell.run("steward grant")?, "5ec2e7".repeat(6), free_port());
    let flags =
        format!("--listen 127.0.0.1:{port} --ticket {ticket} --grant {grant} --token {token}");
    let line = format!("echo pid $$; exec sectionstore gateway {flags}");
    let gateway = shell.start(shell.bash(&line), "log");
    let pid = gateway.says("pid ")?;
    wait_for("the gateway", || Ok(std::net::TcpStream::connect(("127.0.0.1", port))?))?;
    let arguments = std::fs::read_to_string(format!("/proc/{}/cmdline", &pid[4..]))?;
    assert!(!arguments.contains(&grant), "every user can read the grant");
    assert!(!arguments.contains(&token), "every user can read the token");
    Ok(())
}
