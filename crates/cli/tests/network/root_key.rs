//! A root key that stays offline, a steward's folder that is lost, and a ledger that has outgrown the root's list.

mod slips;

use std::fs;

use anyhow::Result;
use sectionstore_lab::{Network, wait_for, wait_until};
use sectionstore_protocol::notice::{List, Piece, RootNotice};
use sectionstore_protocol::{Genesis, Notices, PublicKey, Ticket, codec};

use crate::by_hand::{await_adults, join};
use crate::shell::{Shell, free_port};
use crate::start;

/// The staff of a small network, with its folder as `steward`, and a `safe` that has only the root key.
struct Staff {
    network: Network,
    office: Shell,
    safe: Shell,
}

impl Staff {
    fn new() -> Result<Self> {
        let network = start("--nodes 5 --elders 4 --gateways 0");
        let (office, safe) = (Shell::of(&network), Shell::new());
        office.script(&format!("mv {}/steward .", network.dir().display()))?;
        fs::rename(office.path("steward/root-key"), safe.path("root-key"))?;
        Ok(Self { network, office, safe })
    }

    /// Gathers `action` into the file `draft`, and gives what the signer is shown.
    fn sign(&self, action: &str) -> Result<String> {
        self.sign_with(action, "")
    }

    /// The same with these `flags` for the signer.
    fn sign_with(&self, action: &str, flags: &str) -> Result<String> {
        let Self { office, safe, .. } = self;
        let gathered = office.run(&format!("steward {action} --gather draft"))?;
        self.fails(&format!("steward {action} --deliver draft"), "is not ready for this");
        fs::rename(office.path("draft"), safe.path("draft"))?;
        if action.starts_with("purge") {
            safe.script(&format!("cp -a {} .", office.path("steward.purged").display()))?;
        }
        let new_key =
            if action.starts_with("replace-key steward") { "--new-key new-key" } else { "" };
        let sign = &format!("steward sign draft --root-key root-key {new_key} {flags}");
        let shown = safe.run(sign).unwrap_err().to_string();
        assert!(shown.contains(gathered.rsplit(' ').next().unwrap()), "{gathered}: {shown}");
        safe.run(&format!("{sign} --yes"))?;
        for file in ["draft", "new-key"].into_iter().filter(|it| safe.path(it).exists()) {
            fs::rename(safe.path(file), office.path(file))?;
        }
        Ok(shown)
    }

    fn in_three_steps(&self, action: &str, told: &str) -> Result<()> {
        self.in_three_steps_with(action, "", told)
    }

    fn in_three_steps_with(&self, action: &str, flags: &str, told: &str) -> Result<()> {
        let shown = self.sign_with(action, flags)?;
        assert!(shown.contains(told), "{shown}");
        let new_key =
            if action.starts_with("replace-key steward") { "--new-key new-key" } else { "" };
        self.office.run(&format!("steward {action} --deliver draft {new_key}")).map(drop)
    }

    #[track_caller]
    fn fails(&self, line: &str, why: &str) {
        let error = self.office.run(line).unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
    }

    fn await_failure(&self, line: &str, why: &str) -> Result<()> {
        let line = format!("date +%s%N > new; sectionstore {line}");
        wait_until(why, || {
            Ok(self.office.script(&line).is_err_and(|it| it.to_string().contains(why)))
        })
    }

    fn await_adults(&self, count: usize) -> Result<()> {
        await_adults(&self.office, &self.network.dev()?.ticket, count).map(drop)
    }

    /// The folder's, once the network has them too.
    fn notices(&self) -> Result<Notices> {
        let own: Notices = codec::from_word("notice", &self.office.script("cat steward/notice")?)?;
        let fresh = || anyhow::Ok(self.office.run("status --fresh-ticket")?.parse::<Ticket>()?);
        wait_until("the folder's notices", || Ok(fresh()?.notices == own.brief()))?;
        Ok(own)
    }
}

#[test]
fn every_action_of_the_root_is_signed_with_no_network_and_no_folder() -> Result<()> {
    let staff = Staff::new()?;
    staff.in_three_steps("clear-alarm", "The founder's key is retired")?;
    let contact = format!("127.0.0.1:{}", free_port());
    staff.in_three_steps(
        &format!("contacts {contact}"),
        &format!("contacts become [{contact:?}]"),
    )?;
    staff.fails(&format!("steward contacts {contact} --deliver draft"), "used already");
    staff.sign("contacts --none")?;
    staff.fails("steward require-protocol 4 --deliver draft", "has something else");
    staff.office.script("mv draft stale")?;
    staff.in_three_steps_with("require-protocol 4", "--overrule", "requires protocol 4")?;
    staff.fails("steward contacts --none --deliver stale", "has signed another notice");
    staff.in_three_steps("resize --elders 7 --split-at 30", "seat 7 elders, and split at 30")?;
    staff.fails("steward contacts --none --gather steward/key", "exists already");

    assert!(staff.sign("replace-key steward")?.contains("steward's key BECOMES number 2"));
    staff.fails("steward invite", "is being replaced");
    staff.office.run("steward replace-key steward --deliver draft --new-key new-key")?;
    staff.office.write("grant", staff.office.run("steward grant")?);
    staff.office.run("put steward/ticket --grant grant")?;
    let [first, second] = [1, 2].map(|it| staff.office.run(&format!("checkpoint-key key-{it}")));
    let keys = format!("--checkpoint-keys {} {}", first?, second?);
    let replace = format!("replace-key service {keys}");
    staff.in_three_steps_with(&replace, &keys, "service's key BECOMES number 2")?;
    staff.fails("checkpoint-key key-1 --vouched steward/vouched", "named second");
    staff.office.run("checkpoint-key key-2 --vouched steward/vouched")?;
    staff.office.run("checkpoint --once --key key-1")?;
    wait_for("the second key", || staff.office.run("checkpoint --once --key key-2"))?;

    let root = staff.notices()?.root().clone();
    assert_eq!((root.contacts, root.least_protocol), (vec![contact], 4));
    assert_eq!([root.steward, root.service].map(|key| key.unwrap().epoch), [1, 1]);
    assert_eq!((root.seating.unwrap().elders, root.founding.retired.is_empty()), (7, false));
    Ok(())
}

#[test]
fn a_purge_is_checked_again_when_it_is_delivered_and_one_that_never_is_brings_no_key_back()
-> Result<()> {
    let staff = Staff::new()?;
    let office = &staff.office;
    let [illegal, innocent] = ["illegal", "innocent"].map(|name| {
        office.write(name, name);
        let link = office.run(&format!("put {name}")).unwrap();
        office.run(&format!("steward withdraw {link} --yes")).unwrap();
        format!("get {link} -o -")
    });
    staff.in_three_steps("purge 1", "DELETE 1 chunk.")?;
    staff.await_failure(&illegal, "taken down")?;

    staff.sign("purge 2")?;
    office.script("mv draft dropped; sectionstore steward withdraw --undo 2 --yes")?;
    staff.fails("steward purge 2 --deliver dropped", "there is no withdrawal 2");
    assert_eq!(wait_for("the record", || office.run(&innocent))?, "innocent");
    staff.in_three_steps_with("replace-key steward", "--overrule", "seals raise, is 3.")?;
    let notices = staff.notices()?;
    assert_eq!((notices.root().purges, notices.items(&notices.root().purged).count()), (3, 1));
    Ok(())
}

#[test]
fn the_root_key_and_a_ticket_make_a_lost_folder_again() -> Result<()> {
    let staff = Staff::new()?;
    let office = &staff.office;
    let key = office.run("node key --dir sleeper")?;
    let sleeper = join(
        office,
        "sleeper",
        &office.run(&format!("steward invite --zone north --node-key {key}"))?,
    );
    staff.await_adults(6)?;
    drop(sleeper);
    staff.await_adults(5)?;
    office.write("private", "a private letter");
    office.write("revoked", office.run("steward grant")?);
    let get = format!("get {} -o -", office.run("put private --grant revoked")?);
    office.run(&format!("steward withdraw {} --yes", get.split(' ').nth(1).unwrap()))?;
    office.run("steward revoke revoked --yes")?;
    let before = staff.notices()?;
    office.script("mv steward lost")?;

    staff.fails("steward replace-key steward --yes", "--overrule make it again");
    office.write("grant", staff.network.dev()?.grant);
    let rebuild = "replace-key steward --overrule --keep-grant grant";
    staff.in_three_steps(rebuild, "It withdraws 1 chunk")?;
    assert_eq!(staff.notices()?.steward(), before.steward());
    let _sleeper = office.spawn("node --dir sleeper", "again.log");
    let _new = join(office, "new-node", &office.run("steward invite")?);
    office.run(&format!("dev restart 4 --wipe --dir {}", staff.network.dir().display()))?;
    staff.await_adults(7)?;

    office.write("page", "one more page");
    office.run("put page --into sample/page")?;
    office.write("found", office.run("steward grant --dir lost")?);
    for grant in ["found", "revoked"] {
        staff.await_failure(&format!("put new --grant {grant}"), "been revoked")?;
    }
    office.run("steward withdraw sample/page --yes")?;
    staff.await_failure(&get, "taken down")
}

#[test]
fn a_rebuild_keeps_only_the_grants_that_staff_name_or_show_and_each_with_its_name() -> Result<()> {
    let staff = Staff::new()?;
    let office = &staff.office;
    let [_, named, stranger] = ["shown", "named", "stranger"].map(|name| {
        office.write(name, office.run(&format!("steward grant --name {name}")).unwrap());
        let put = format!("echo {name} | sectionstore put - --grant {name} --listing-patience 360");
        let link = office.script(&put).unwrap();
        let id = office.json(&format!("steward ledger {name}")).unwrap()["entries"][0]["id"].take();
        (link, id.as_str().unwrap()[..8].to_owned())
    });
    office.script("mv steward lost; echo a page > page")?;
    let key = staff.safe.path("root-key");
    let rebuild = format!("steward replace-key steward --overrule --root-key {}", key.display());
    staff.fails(&rebuild, &format!("grant   {}", stranger.1));
    staff.fails(&format!("{rebuild} --yes --keep-grant {}", named.1), "add =NAME");
    office.run(&format!("{rebuild} --yes --keep-grant shown --keep-grant {}=named", named.1))?;

    staff.await_failure("put new --grant stranger", "been revoked")?;
    assert_eq!(office.run(&format!("get {} -o -", stranger.0))?, "stranger");
    for name in ["shown", "named"] {
        office.run(&format!("put page --into {name}/page --grant {name}"))?;
    }
    Ok(())
}

#[test]
fn a_grant_that_is_named_only_at_delivery_is_not_ended_without_a_word() -> Result<()> {
    let shell = founded()?;
    let replace = "steward replace-key steward --dir old --keep-grant grant";
    shell.script(
        "cp -a steward old; umask 077; sectionstore steward grant > grant
         sectionstore steward replace-key steward --dir old --gather draft
         sectionstore steward sign draft --new-key key --yes",
    )?;
    shell.refuses(&format!("{replace} --deliver draft --new-key key"), "gather again with it");
    shell.run(&format!("{replace} --gather draft"))?;
    shell.run("steward sign draft --new-key next --overrule --yes")?;
    shell.run(&format!("{replace} --deliver draft --new-key next")).map(drop)
}

#[test]
fn members_enter_the_ledger_only_with_a_replacement_that_is_signed() -> Result<()> {
    let staff = Staff::new()?;
    let (office, replace) = (&staff.office, "replace-key steward --keep-members");
    // As in a backup from before the nodes were invited, to which they are like a thief's.
    office.script("sed -i '2,$d' steward/ledger; cp steward/ledger before; cp -a steward thief")?;
    office.script("sectionstore steward withdraw $(sectionstore put before) --yes --dir thief")?;
    let key = staff.safe.path("root-key");
    staff.fails(&format!("steward {replace} --yes --root-key {}", key.display()), "add --lift");
    office.run(&format!("steward {replace} --lift --gather dropped"))?;
    office.script("cmp before steward/ledger")?;
    let said =
        office.script("sectionstore steward replace-key steward --lift --gather dropped 2>&1")?;
    assert!(said.contains("Of 5 members, 4 are not among those"), "{said}");

    staff.in_three_steps(&format!("{replace} --lift"), "The steward's key BECOMES")?;
    assert_eq!(office.script("grep -c '\"invite\"' steward/ledger")?, "5");
    Ok(())
}

/// The network has no trace of it, just as it has none of who has invited a member.
#[test]
#[should_panic(expected = "the unused invite is lost")]
fn a_rebuilt_folder_keeps_an_unused_invite() {
    let is_kept = || -> Result<bool> {
        let staff = Staff::new()?;
        staff.office.run("steward invite --label unused")?;
        let id = staff.office.json("steward ledger unused")?["entries"][0]["id"].to_string();
        let key = staff.safe.path("root-key");
        let rebuild = "steward replace-key steward --overrule --yes --dir new --root-key";
        staff.office.run(&format!("{rebuild} {}", key.display()))?;
        Ok(staff.office.script("cat new/ledger")?.contains(&id))
    };
    assert!(is_kept().unwrap(), "the unused invite is lost");
}

#[test]
fn a_change_of_key_that_is_killed_once_it_is_stored_holds_up_no_invite() -> Result<()> {
    let shell = founded()?;
    shell.script(
        "sectionstore steward replace-key steward --gather draft
         sectionstore steward sign draft --new-key key --yes
         cp steward/next-key left
         sectionstore steward replace-key steward --deliver draft --new-key key
         cp left steward/next-key",
    )?;
    shell.run("steward invite")?;
    shell.run("steward replace-key steward --gather draft")?;
    shell.refuses("steward invite", "is being replaced");
    Ok(())
}

#[test]
fn a_rebuild_says_that_what_an_earlier_replacement_has_kept_stays_good() -> Result<()> {
    let Staff { office, safe, network: _network } = Staff::new()?;
    let replace = |flags: &str| {
        let (line, key) = ("sectionstore steward replace-key steward --yes", safe.path("root-key"));
        office.script(&format!("{line} --root-key {} {flags} 2>&1", key.display()))
    };
    office.write("unused", office.run("steward grant")?);
    replace("")?;
    office.script("mv steward lost")?;
    let said = replace("--overrule")?;
    assert!(said.contains("an earlier replacement of the key has kept stays good"), "{said}");
    office.write("page", "a page");
    office.run("put page --grant unused")?;
    office.run("steward revoke unused --yes").map(drop)
}

#[test]
fn a_ledger_too_long_for_the_roots_list_costs_no_member_or_sleeper_its_place() -> Result<()> {
    let staff = Staff::new()?;
    let office = &staff.office;
    let sleeper = join(office, "sleeper", &office.run("steward invite")?);
    staff.await_adults(6)?;
    drop(sleeper);
    staff.await_adults(5)?;
    office.script("mv steward/ledger steward/ledger.1")?;
    for (file, numbers) in [("ledger.2", 1..220_000_u64), ("ledger", 220_000..270_000)] {
        let line = |number| format!("{{\"kind\":\"invite\",\"id\":\"{number:064x}\"}}\n");
        office.write(&format!("steward/{file}"), String::from_iter(numbers.map(line)));
    }
    let unused = office.run("steward invite")?;
    assert_eq!(office.script("wc -l < steward/ledger; wc -l < steward/ledger.3")?, "1\n50000");
    assert!(office.run("steward ledger founder")?.contains("founder, issued"));

    office.script(&format!(
        "cp -a steward blind; env -u SECTIONSTORE_TICKET sectionstore steward replace-key steward --dir blind \
         --root-key {} --yes",
        staff.safe.path("root-key").display()
    ))?;
    staff.fails("steward announce blind/notice", "would remove 5 members");
    staff.fails("steward relays --none --dir blind", "would remove 5 members");

    staff.in_three_steps_with("replace-key steward", "--overrule", "524286 items")?;
    let _nodes = [office.spawn("node --dir sleeper", "again.log"), join(office, "new", &unused)];
    staff.await_adults(7)?;
    office.run("put steward/ticket").map(drop)
}

#[test]
fn a_release_is_signed_only_for_the_programs_that_lie_beside_the_root_key() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    shell.script("for it in good evil; do mkdir $it; echo $it > $it/linux-x86_64; done")?;
    shell.run("steward release 9.0.0 evil --gather draft")?;
    shell.refuses("steward sign draft --yes", "give its folder with --programs");
    shell.refuses("steward sign draft --programs good --yes", "names other programs");
    shell.run("steward release 9.0.0 good --gather draft")?;
    let shown = shell
        .script("cp -r good copy; sectionstore steward sign draft --programs copy --yes 2>&1")?;
    assert!(shown.contains(&shell.script("cd good; sha256sum linux-x86_64")?), "{shown}");
    shell.run("steward release 9.0.0 good --deliver draft")?;
    let notices: Notices = codec::from_word("notice", &shell.script("cat steward/notice")?)?;
    assert_eq!(notices.root().release.as_ref().unwrap().number.to_string(), "9.0.0");
    Ok(())
}

/// A steward's folder and its root key, with no node.
fn founded() -> Result<Shell> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    Ok(shell)
}

/// Asserts that the signer of the file `draft` is told `what` before it is asked.
#[track_caller]
fn assert_shown(shell: &Shell, flags: &str, what: &str) {
    let shown = shell.run(&format!("steward sign draft {flags}")).unwrap_err().to_string();
    assert!(shown.contains(what) && shown.contains("nothing is done yet"), "{shown}");
}

/// Changes the notice in the file `draft`, as a thief of the gathering machine can.
fn tamper(shell: &Shell, change: impl FnOnce(&mut RootNotice)) -> Result<()> {
    let mut draft: (Genesis, Notices, RootNotice, Vec<Piece>, Option<PublicKey>) =
        codec::from_word("draft", &shell.script("cat draft")?)?;
    change(&mut draft.2);
    shell.write("draft", codec::to_word("draft", &draft));
    Ok(())
}

#[test]
fn a_halted_release_comes_back_neither_under_a_new_number_nor_unseen() -> Result<()> {
    let shell = founded()?;
    shell.script(
        "for it in faulty mended; do mkdir $it; echo $it > $it/linux-x86_64; done
         sectionstore steward release 9.0.0 faulty --yes; cp -a steward old
         sectionstore steward release --halt
         sectionstore steward release 9.0.1 faulty --gather draft",
    )?;
    shell.refuses("steward sign draft --programs mended --yes", "names other programs");
    shell.refuses("steward sign draft --yes", "give its folder with --programs");
    let keys = format!("--checkpoint-keys {} {}", "11".repeat(32), "22".repeat(32));
    shell.run(&format!("steward replace-key service --dir old --gather draft {keys}"))?;
    shell.refuses("steward sign draft --yes", "would undo its later notice 2000000");
    shell.script("rm steward.root-key.newest")?;
    assert_shown(&shell, &keys, "Nodes RUN release 9.0.0");
    assert_shown(&shell, &keys, "The second key BECOMES");
    shell.run("steward release --halt --dir old --gather draft")?;
    shell.run("steward sign draft --yes").map(drop)
}

#[test]
fn a_new_key_that_keeps_nothing_says_so_and_one_that_could_never_be_replaced_is_refused()
-> Result<()> {
    let shell = founded()?;
    shell.run("steward replace-key steward --gather draft")?;
    tamper(&shell, |notice| notice.kept = List::default())?;
    assert_shown(&shell, "--new-key key", "stays good has 0 items");
    assert_shown(&shell, "--new-key key", "withdraws 0 chunks, and LIFTS every other");
    tamper(&shell, |notice| notice.steward.as_mut().unwrap().epoch = u32::MAX)?;
    shell.refuses("steward sign draft --new-key key --yes", "key number 1 to 4294967296");
    Ok(())
}

#[test]
fn a_change_of_key_outranks_one_that_was_signed_before_and_never_delivered() -> Result<()> {
    for (whose, [one, two]) in [("steward", ["--new-key 1", "--new-key 2"]), ("service", [""; 2])] {
        let shell = founded()?;
        shell.script(&format!(
            "sectionstore steward replace-key {whose} --gather first; cp -a steward dropped
             sectionstore steward replace-key {whose} --gather second
             sectionstore steward sign first --yes {one}; sectionstore steward sign second --yes --overrule {two}
             sectionstore steward replace-key {whose} --deliver first --dir dropped {one}
             sectionstore steward replace-key {whose} --deliver second {two}"
        ))?;
        assert!(rank(&shell, "steward")? > rank(&shell, "dropped")?, "a hash would choose");
    }
    Ok(())
}

#[test]
fn no_command_hands_over_a_signed_file_that_a_later_notice_has_overtaken() -> Result<()> {
    let staff = Staff::new()?;
    // The later notice comes from a copy, and a key, that know of no such file, and so does not outrank it.
    staff.office.script("cp -a steward other")?;
    staff.sign("replace-key service")?;
    staff.office.script("mv steward old; mv other steward; mv draft late")?;
    staff.safe.script("rm root-key.newest")?;
    assert!(staff.sign("require-protocol 4")?.contains("requires protocol 4"));
    staff.office.run("steward require-protocol 4 --deliver draft")?;
    let before = staff.notices()?;

    let deliver = "steward replace-key service --deliver late --dir old";
    staff.fails(deliver, "has signed another notice");
    staff.office.script(&format!("env -u SECTIONSTORE_TICKET sectionstore {deliver}"))?;
    for action in ["announce old/notice", "contacts --none --dir old", "withdraw --again --dir old"]
    {
        staff.fails(&format!("steward {action}"), "since this one was gathered");
    }
    assert_eq!(staff.notices()?, before);
    staff.office.run("steward announce old/notice --lift").map(drop)
}

/// Nodes would otherwise take it from a program that makes no such check.
#[test]
fn a_signed_file_that_was_never_delivered_is_void_once_the_root_signs_anything_else() -> Result<()>
{
    for action in ["replace-key service", "require-protocol 4"] {
        let shell = founded()?;
        shell.script(&format!(
            "sectionstore steward {action} --gather draft; cp -a steward dropped
             sectionstore steward sign draft --yes
             sectionstore steward contacts --none
             sectionstore steward {action} --deliver draft --dir dropped
             cp -p steward.root-key dropped.root-key
             for _ in 1 2; do sectionstore steward contacts --none --dir dropped; done"
        ))?;
        let [later, dropped] = [rank(&shell, "steward")?, rank(&shell, "dropped")?];
        assert!(later > dropped, "the undelivered file outranks the later notice");
        shell.run("steward contacts --none")?;
        assert_eq!(rank(&shell, "steward")?, later);
    }
    Ok(())
}

#[test]
fn the_signer_refuses_a_file_that_follows_an_old_notice() -> Result<()> {
    let shell = founded()?;
    shell.script(
        "cp -a steward old; sectionstore steward require-protocol 4
         sectionstore steward contacts --none --dir old --gather draft",
    )?;
    for action in ["sign draft --yes", "contacts --none --dir old --root-key steward.root-key"] {
        shell.refuses(&format!("steward {action}"), "would undo its later notice 1000");
    }
    Ok(())
}

#[test]
fn the_signer_refuses_a_file_that_skips_the_last_one_which_was_delivered() -> Result<()> {
    let shell = founded()?;
    shell.script(
        "cp -a steward old; sectionstore steward require-protocol 4 --gather draft
         sectionstore steward sign draft --yes
         sectionstore steward require-protocol 4 --deliver draft
         sectionstore steward contacts --none --dir old --gather draft",
    )?;
    shell.run("steward replace-key steward --dir old --gather new")?;
    for file in ["draft", "new --new-key key"] {
        shell.refuses(&format!("steward sign {file} --yes"), "not know of the root's notice 1000");
    }
    let shown = shell.script("sectionstore steward sign draft --yes --overrule 2>&1")?;
    assert!(shown.contains("If that was delivered, this UNDOES it"), "{shown}");
    Ok(())
}

/// That copy cannot tell it from one that was delivered to nodes which are away, so it must be told.
#[test]
fn a_signed_file_is_void_once_another_copy_has_signed_with_the_key_at_hand_or_offline() -> Result<()>
{
    for is_at_hand in [true, false] {
        let staff = Staff::new()?;
        staff.office.script("cp -a steward dropped")?;
        staff.sign("replace-key service --dir dropped")?;
        staff.office.script("mv draft late")?;
        if is_at_hand {
            let key = staff.safe.path("root-key");
            let line = format!("steward contacts --none --root-key {}", key.display());
            staff.fails(&line, "void it with --overrule");
            staff.office.run(&format!("{line} --overrule"))?;
        } else {
            staff.in_three_steps_with("contacts --none", "--overrule", "seals raise, is 1.")?;
        }
        let deliver = "steward replace-key service --dir dropped --deliver late";
        staff.office.script(&format!("env -u SECTIONSTORE_TICKET sectionstore {deliver}"))?;
        let [later, dropped] = [rank(&staff.office, "steward")?, rank(&staff.office, "dropped")?];
        assert!(later > dropped, "the undelivered file outranks the later notice");
    }
    Ok(())
}

#[test]
fn a_thief_of_the_gathering_machine_gets_no_new_key_and_cannot_have_its_own_signed() -> Result<()> {
    let (shell, thiefs) = (founded()?, sectionstore_protocol::SecretKey::from([9; 32]).public());
    let named = Some(sectionstore_protocol::notice::RoleKey { epoch: 1, key: thiefs });
    for (change, why) in [(true, "if you mean that"), (false, "other keys for checkpoints")] {
        shell.run("steward contacts --none --gather draft")?;
        tamper(&shell, |it| *(if change { &mut it.steward } else { &mut it.service }) = named)?;
        shell.refuses("steward sign draft --yes", why);
    }

    shell.script("sectionstore steward replace-key steward --gather draft; cp -a steward loot")?;
    tamper(&shell, |notice| notice.steward = named)?;
    shell.run("steward sign draft --new-key key --yes")?;
    shell.refuses("steward replace-key steward --deliver draft --dir loot", "with --new-key");
    shell.run("steward replace-key steward --deliver draft --new-key key")?;
    let notices: Notices = codec::from_word("notice", &shell.script("cat steward/notice")?)?;
    assert!(notices.root().steward.is_some_and(|it| it.key != thiefs));
    shell.run("steward grant").map(drop)
}

#[test]
fn a_new_key_is_not_delivered_with_a_grant_that_only_the_gathering_machines_ledger_has()
-> Result<()> {
    let shell = founded()?;
    shell.script(
        "cp -a steward loot; sectionstore steward grant --dir loot
         sectionstore steward replace-key steward --gather draft --dir loot
         sectionstore steward sign draft --new-key key --yes",
    )?;
    shell.refuses("steward replace-key steward --deliver draft --new-key key", "ledger lacks");
    Ok(())
}

#[test]
fn the_stewards_machine_never_has_a_key_for_checkpoints() -> Result<()> {
    let (shell, server) = (Shell::new(), Shell::new());
    let [one, two] = [1, 2].map(|it| server.run(&format!("checkpoint-key {it}")).unwrap());
    server.refuses("checkpoint-key 1", "exists already");
    let keys = format!("--checkpoint-keys {one} {two}");
    for line in [
        "init --address 127.0.0.1:9".into(),
        format!("init --address 127.0.0.1:9 --dir named --founder-dir its {keys}"),
        "replace-key service --yes".into(),
        format!("replace-key service --gather draft {keys}"),
        format!("replace-key service --yes {keys}"),
    ] {
        shell.run(&format!("steward {line}"))?;
        shell.script("! grep -RaE '(service|second)key1|nextkeys1' .")?;
    }
    shell
        .refuses(&format!("steward replace-key service --checkpoint-keys {one} {one}"), "two keys");
    Ok(())
}

/// What nodes go by that have the notices of `steward`, and are shown the ticket of `old`.
fn after_old_ticket(script: &str) -> Result<Notices> {
    let shell = founded()?;
    shell.script(&format!("cp -a steward old; cp -p steward.root-key old.root-key; {script}"))?;
    let Ticket { genesis, notices, .. } = shell.script("cat old/ticket")?.parse()?;
    let own = codec::from_word("notice", &shell.script("cat steward/notice")?)?;
    Ok(Notices::newest(&sectionstore_protocol::Network::new(genesis)?, [&own, &notices]))
}

#[test]
fn an_old_folders_ticket_undoes_no_halt_of_a_release() -> Result<()> {
    let notices = after_old_ticket(
        "mkdir faulty; echo faulty > faulty/linux-x86_64
         sectionstore steward release 9.0.0 faulty --yes; sectionstore steward release --halt
         for it in 1 2 3; do
             sectionstore steward contacts --none --dir old
             sectionstore steward release 9.0.$it faulty --yes --dir old
         done",
    )?;
    assert!(notices.root().release.as_ref().is_some_and(|it| it.is_halted));
    Ok(())
}

/// Earlier releases number a halt like any other notice, so a ticket must not get far ahead of those.
#[test]
fn no_long_stride_gets_into_a_ticket_before_it_is_delivered() -> Result<()> {
    let shell = founded()?;
    // New contacts take the one minor step that a ticket has always carried.
    for (action, number) in
        [("require-protocol 4", 1), ("require-protocol 5", 1), ("contacts --none", 2)]
    {
        shell.run(&format!("steward {action}"))?;
        let ticket: Ticket = shell.script("cat steward/ticket")?.parse()?;
        assert_eq!(ticket.notices.versions().root.number, number, "after {action}");
    }
    Ok(())
}

#[test]
fn the_ticket_gets_new_contacts_once_an_offline_resize_is_announced() -> Result<()> {
    let Staff { office, safe, network: _network } = Staff::new()?;
    let key = safe.path("root-key");
    let offline = |action: &str| {
        let line = format!("sectionstore steward {action} --root-key {}", key.display());
        office.script(&format!("unset SECTIONSTORE_TICKET; {line}"))
    };
    offline("resize --elders 7 --split-at 30")?;
    office.run("steward announce steward/notice")?;
    let contact = format!("127.0.0.1:{}", free_port());
    offline(&format!("contacts {contact}"))?;
    let ticket: Ticket = office.script("cat steward/ticket")?.parse()?;
    assert_eq!(ticket.notices.root().contacts, [contact]);
    Ok(())
}

/// The folder is the same whether or not its first notice has been announced from another machine.
#[test]
fn the_ticket_gets_new_contacts_although_an_offline_notice_was_carried_away() {
    let shell = founded().unwrap();
    shell.run("steward require-protocol 4").unwrap();
    shell.run("steward contacts 127.0.0.1:8").unwrap();
    let ticket: Ticket = shell.script("cat steward/ticket").unwrap().parse().unwrap();
    assert_eq!(ticket.notices.root().contacts, ["127.0.0.1:8"], "the ticket lacks the contact");
}

#[test]
fn an_offline_notice_is_announced_although_nodes_have_taken_the_contacts_from_its_ticket()
-> Result<()> {
    let staff = Staff::new()?;
    let (office, key) = (&staff.office, staff.safe.path("root-key"));
    for action in ["require-protocol 4", "contacts 127.0.0.1:8", "contacts 127.0.0.1:9"] {
        let line = format!("sectionstore steward {action} --root-key {}", key.display());
        office.script(&format!("cp steward/ticket earlier; env -u SECTIONSTORE_TICKET {line}"))?;
    }
    let root = || {
        anyhow::Ok(office.run("status --fresh-ticket")?.parse::<Ticket>()?.notices.root().clone())
    };
    office.run("status --ticket earlier")?;
    wait_until("the ticket's contacts", || Ok(root()?.contacts == ["127.0.0.1:8"]))?;
    assert_ne!(root()?.least_protocol, 4);
    office.run("steward announce steward/notice")?;
    wait_until("the folder's notice", || {
        root().map(|it| it.least_protocol == 4 && it.contacts == ["127.0.0.1:9"])
    })
}

#[test]
fn an_old_folders_ticket_does_not_drop_the_home_region() {
    let script = "sectionstore steward home --abroad far
                  for _ in 1 2; do sectionstore steward relays --none --dir old; done";
    let abroad = after_old_ticket(script).unwrap().steward().abroad.clone();
    assert_ne!(abroad, List::default(), "the old setting is back");
}

#[test]
fn an_old_stewards_folder_brings_back_no_setting_however_often_it_signs() {
    let shell = founded().unwrap();
    let script = "cp -a steward old; sectionstore steward require-protocol 4
                  cp -p steward.root-key old.root-key
                  for _ in 1 2; do sectionstore steward contacts --none --dir old; done";
    shell.script(script).unwrap();
    let read = |file| shell.script(&format!("cat {file}")).unwrap();
    let genesis = read("steward/ticket").parse::<Ticket>().unwrap().genesis;
    let both: [Notices; 2] =
        ["steward/notice", "old/notice"].map(|it| codec::from_word("notice", &read(it)).unwrap());
    let newest = Notices::newest(&sectionstore_protocol::Network::new(genesis).unwrap(), &both);
    assert_eq!(newest.root().least_protocol, 4, "the old setting is back");
}

/// What orders the root's notice in the folder `dir` before its number.
fn rank(shell: &Shell, dir: &str) -> Result<u32> {
    let notices: Notices =
        codec::from_word("notice", &shell.script(&format!("cat {dir}/notice"))?)?;
    Ok(notices.versions().root.epoch)
}

#[test]
fn a_folder_that_is_made_again_with_lift_keeps_the_member_whom_its_thief_has_revoked() -> Result<()>
{
    let staff = Staff::new()?;
    let office = &staff.office;
    let victim = join(office, "victim", &office.run("steward invite --label honest")?);
    staff.await_adults(6)?;
    let id = office.json("steward ledger honest")?["entries"][0]["id"].take();
    office.script("sectionstore steward revoke honest --yes; mv steward stolen")?;
    staff.await_adults(5)?;
    drop(victim);

    staff.in_three_steps("replace-key steward --lift", "BECOMES number 2")?;
    assert!(office.script("cat steward/ledger")?.contains(id.as_str().unwrap()), "it is left out");
    let _victim = office.spawn("node --dir victim", "again.log");
    staff.await_adults(6)
}
