//! A volunteer at the desk, in Chromium.

use anyhow::Result;
use sectionstore_lab::{Network, wait_until};
use serde_json::Value;

use crate::BINARY;
use crate::browser::Browser;
use crate::shell::Shell;

#[test]
fn a_visitor_of_the_desk_becomes_an_adult_while_the_stewards_folder_is_away() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 1 --gateways 0")?;
    let (shell, dev) = (Shell::new(), network.dir().display());
    let roster: Value =
        serde_json::from_str(&shell.script(&format!("rm -r {dev}/steward; cat {dev}/dev.json"))?)?;
    let phone = Browser::without_scripts(360, 740)?;
    phone.open(roster["desk"].as_str().unwrap())?;
    phone.shows("Your IP address becomes public")?;
    phone.look("desk")?;
    // Tab, and Enter.
    phone.press("\u{e004}\u{e007}")?;
    phone.shows("Here is your invite")?;
    phone.look("desk-invite")?;

    let invite = phone.eval("document.querySelector('#invite').value")?;
    assert_eq!(phone.eval("document.querySelector('[download]').href.split(',')[1]")?, invite);
    shell.write("invite.txt", invite.as_str().unwrap());
    let _node = shell.spawn("node --dir node --invite invite.txt --capacity 1GB", "node.log");
    wait_until("a second adult", || Ok(network.map()?.adults().len() == 2))
}
