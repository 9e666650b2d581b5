//! How commands talk to the supervisor: one line of JSON each way, over a private Unix socket.

use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result, anyhow, bail};
use sectionstore_protocol::Zone;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::sleep;

use super::POLL;
use super::roster::{NetworkDir, NodeProcess};
use crate::limits::LimitFlags;

/// A socket's path holds only about 100 bytes, so both sides move into the network's folder.
const SOCKET: &str = "dev.sock";

#[derive(Serialize, Deserialize)]
pub enum ControlRequest {
    /// Gives all nodes.
    List,
    /// Starts the gateways, whose pages show this link.
    Open { collection: Option<String> },
    /// Starts new nodes, and gives them.
    Add { count: usize, zone: Option<Zone>, limits: LimitFlags },
    /// Starts these nodes again, and gives them.
    Restart { indexes: Vec<usize>, wipe: bool },
    /// Ends every process, and then the supervisor.
    Down,
}

/// The nodes concerned, or what went wrong.
pub type ControlReply = Result<Vec<NodeProcess>, String>;

/// The supervisor's end. The caller must hold the folder's lock.
pub fn listen(home: &NetworkDir) -> Result<UnixListener> {
    std::env::set_current_dir(home.path())?;
    if std::fs::exists(SOCKET)? {
        std::fs::remove_file(SOCKET)?;
    }
    let listener = UnixListener::bind(SOCKET).context("cannot make a socket in the folder")?;
    std::fs::set_permissions(SOCKET, PermissionsExt::from_mode(0o600))?;
    Ok(listener)
}

/// Has the supervisor carry out `request`.
pub async fn ask(home: &NetworkDir, request: &ControlRequest) -> Result<Vec<NodeProcess>> {
    let Some(mut stream) = connect(home).await? else {
        bail!("the network is not running: start it with `{}`", home.command("dev"));
    };
    let exchange = async {
        send(&mut stream, request).await?;
        receive::<ControlReply>(&mut stream).await
    };
    exchange.await.context("the network has stopped")?.map_err(|failure| anyhow!(failure))
}

/// None if no supervisor runs. Whoever holds the lock is about to listen or about to end.
pub async fn connect(home: &NetworkDir) -> Result<Option<UnixStream>> {
    let before = std::env::current_dir();
    loop {
        std::env::set_current_dir(home.path())?;
        let connected = UnixStream::connect(SOCKET).await;
        if let Ok(before) = &before {
            std::env::set_current_dir(before)?;
        }
        match connected {
            Ok(stream) => return Ok(Some(stream)),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                bail!("the network belongs to another user: run this as that user")
            }
            Err(_) if home.try_lock()?.is_some() => return Ok(None),
            Err(_) => sleep(POLL).await,
        }
    }
}

pub async fn send(stream: &mut UnixStream, message: &impl Serialize) -> Result<()> {
    let line = serde_json::to_string(message)? + "\n";
    Ok(stream.write_all(line.as_bytes()).await?)
}

pub async fn receive<T: DeserializeOwned>(stream: &mut UnixStream) -> Result<T> {
    let line = BufReader::new(stream).lines().next_line().await?;
    Ok(serde_json::from_str(&line.context("the connection was closed")?)?)
}
