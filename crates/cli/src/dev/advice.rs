//! What to try once a local network is ready. Every line can be pasted into a shell.

use sectionstore_protocol::network::HOLDERS;

use super::roster::{NetworkDir, Roster};
use crate::console::{program, quoted};

/// `saved` is the name of the sample collection.
pub fn what_next(
    home: &NetworkDir,
    roster: &Roster,
    saved: Option<String>,
    detached: bool,
) -> String {
    let (program, file) = (program(), quoted(&home.roster()));
    let mut lines = Vec::new();
    if roster.nodes.len() < HOLDERS {
        let add = home.command(&format!("dev add {} --wait", HOLDERS - roster.nodes.len()));
        lines.push(format!("\nIt takes no writes until it has {HOLDERS} nodes:\n  {add}"));
    }
    let url = roster.gateways.first().map(|gateway| &gateway.url);
    if let Some(url) = url.filter(|_| saved.is_some()) {
        lines.push(format!(
            "\nA sample archive, as its readers see it:\n  {url}/\nThe network, live:\n  {url}/network"
        ));
    }
    lines.extend([
        format!("\nIn {} terminal:", if detached { "this" } else { "another" }),
        format!("  export SECTIONSTORE_TICKET={file}"),
        format!("  export SECTIONSTORE_GRANT={file}"),
        "  date > note.txt".to_owned(),
        format!("  LINK=$({program} put note.txt)"),
        format!("  {program} get $LINK -o copy.txt"),
    ]);
    lines.extend(url.map(|url| format!("  curl {url}/a/$LINK")));
    if let Some(name) = saved {
        lines.push(format!("  {program} put note.txt --into {name}/Letters"));
        lines.push(format!("  {program} log {name}"));
    }
    lines.extend([format!("  {program} status"), format!("  {program} audit")]);
    if let Some(last) = roster.nodes.last() {
        lines.extend([
            format!("\nTo disturb it:\n  kill -9 {}", last.process.pid),
            format!("  {}", home.command(&format!("dev restart {}", last.index))),
            format!("  {}", home.command("dev add 4")),
        ]);
    }
    lines.push(if detached {
        format!("\nTo stop it:\n  {}", home.command("dev down"))
    } else {
        "\nCtrl-C stops it.".to_owned()
    });
    lines.join("\n")
}
