//! What a visitor of the desk sees. It needs no scripts.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use sectionstore_protocol::Hash;

use super::applicants::{self, MOST_CHARS};
use super::claim::Claim;
use super::{Time, repeats};

const STYLE: &str = concat!(
    include_str!("../node/page/style.css"),
    "textarea, input { box-sizing: border-box; width: 100% } form > button, details { margin-top: 1.2rem }"
);

pub fn frame(title: &str, body: &Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            title { "Volunteer for " (title) }
            style { (PreEscaped(STYLE)) }
            main { h1 { "Volunteer for " (title) } (body) }
        }
    };
    page.into_string()
}

pub fn front(title: &str, needs_approval: bool, once: Hash) -> Markup {
    html! {
        p { "Your computer can keep a share of the records of " (title) ", and send them to readers." }
        ul {
            li { "You choose how much disk and traffic it uses, and can leave at any time." }
            li { "Your IP address becomes public, and so do the times at which your computer is on." }
            li { "The records lie on your disk unencrypted. The archive chooses them, not you." }
        }
        form method="post" action="?" {
            (mark(once))
            @if needs_approval {
                label { "Who are you, and how can the staff reach you?" input name="who" required maxlength=(MOST_CHARS); }
                button { "Apply" }
            } @else {
                button { "Get an invite" }
            }
        }
        details {
            summary { "My node's disk has died" }
            form method="post" action="?" {
                (mark(once))
                label { "Paste your old invite" textarea name="old" rows="6" required {} }
                button { "Replace it" }
            }
        }
    }
}

/// Tells a form that is [sent twice](repeats) from a new one.
fn mark(once: Hash) -> Markup {
    html! { input type="hidden" name=(repeats::FIELD) value=(once); }
}

pub fn invite(word: &Claim, expires: Time) -> Markup {
    let expires = jiff::Timestamp::from_second(expires).unwrap_or_default();
    html! {
        p.well role="status" { "Here is your invite. It is shown only this once." }
        label { "Your invite" textarea #invite rows="8" readonly { (word) } }
        p { a.button download="invite.txt" href={ "data:text/plain," (word) } { "Save it as a file" } }
        ol {
            li { "Before " (expires.strftime("%-d %B, %H:%M UTC")) ", start the program " code { "sectionstore" } " on the computer that is to keep records." }
            li { "Paste the invite when it asks, or give it the file." }
        }
        p { "On a server, run " code { "sectionstore node --dir node --invite invite.txt" } "." }
        p { "It works only on the first computer that uses it. Keep it to yourself: if your disk dies, it gets you a new one here." }
    }
}

pub fn application(secret: Hash, is_known_to_wait: bool, once: Hash) -> Markup {
    html! {
        @if is_known_to_wait {
            p role="status" { "Your application waits for the staff." }
        }
        p {
            "Bookmark " a href={ "?application=" (secret) } { "this link" } ", and keep it to yourself. "
            "The staff know your application as " code { (applicants::id(secret)) } "."
        }
        form method="post" action="?" { (mark(once)) button name="application" value=(secret) { "Fetch my invite" } }
    }
}

pub fn refusal(why: &str) -> Markup {
    html! { p role="alert" { (why) } p { a href="?" { "Back to the desk" } } }
}
