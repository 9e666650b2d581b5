//! The publisher's and the reader's commands.

use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use sectionstore_client::{Link, Progress};
use serde_json::json;

use crate::console::{self, Console, note, program};
use crate::words::{Access, Permission};

#[derive(clap::Args)]
pub struct Put {
    /// The file or folder
    path: PathBuf,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    permission: Permission,
}

impl Put {
    pub async fn run(self, console: Console) -> Result<()> {
        let grant = self.permission.grant()?;
        let put = async |client: &sectionstore_client::Client| {
            Ok(client.publisher(grant)?.put(&self.path, show("saving")).await?)
        };
        let link = self.access.run(put).await?;
        console.report(&json!({ "link": link.to_string(), "bytes": link.bytes() }), &link)?;
        let size = ByteSize(link.bytes());
        note(format_args!("Saved {size}. To fetch it: {} get LINK -o PATH", program()));
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Get {
    /// What `put` printed
    link: Link,
    /// Where to put the file or folder. An interrupted `get` resumes there
    #[arg(long, short, value_name = "PATH")]
    output: PathBuf,
    #[command(flatten)]
    access: Access,
}

impl Get {
    pub async fn run(self, console: Console) -> Result<()> {
        let Self { link, output, access } = self;
        access
            .run(async |client| Ok(client.reader().get(&link, &output, show("fetching")).await?))
            .await?;
        let (path, bytes) = (output.to_string_lossy(), link.bytes());
        let text = format!("{path}: {}, verified", ByteSize(bytes));
        console.report(&json!({ "path": path, "bytes": bytes }), text)
    }
}

fn show(doing: &'static str) -> impl Fn(Progress) {
    let template = "{msg} {wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";
    let bar = console::progress(template).with_message(doing);
    move |progress| {
        bar.set_length(progress.total_bytes);
        bar.set_position(progress.done_bytes);
    }
}
