//! The service under systemd or launchd. An ordinary user's is their own, and needs no password.
//! Root's is the system's, and runs as the folder's owner.

use std::ffi::OsStr;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use service_manager::{
    RestartPolicy, ServiceInstallCtx, ServiceLabel, ServiceLevel, ServiceManager,
    ServiceManagerKind, ServiceStartCtx, ServiceStopCtx, ServiceUninstallCtx,
};

use super::{NAME, RETRY, arguments};
use crate::console::note;
use crate::node::home::home;

const HAS_SYSTEMD: bool = cfg!(target_os = "linux");

/// Where the service's copy of the program is.
pub fn program() -> Result<PathBuf> {
    let place = if is_root() { "/usr/local/lib/sectionstore".into() } else { home() };
    Ok(std::path::absolute(place.join("sectionstore"))?)
}

/// Where the service's log is.
pub fn log(_dir: &Path) -> String {
    match (HAS_SYSTEMD, is_root()) {
        (true, true) => format!("`journalctl -u {NAME}`"),
        (true, false) => format!("`journalctl --user -u {NAME}`"),
        (false, _) => "what it says when it is started by hand".into(),
    }
}

/// Installs the service, and starts it.
pub fn add(program: &Path, dir: &Path) -> Result<()> {
    let owner = is_root().then(|| dir.metadata()).transpose()?.map(|folder| folder.uid());
    let mut service = ServiceInstallCtx {
        label: label(),
        program: program.into(),
        args: arguments(dir),
        contents: None,
        username: owner.map(|id| id.to_string()),
        working_directory: None,
        environment: None,
        autostart: true,
        restart_policy: RestartPolicy::OnFailure {
            delay_secs: RETRY.as_secs().try_into().ok(),
            max_retries: None,
            reset_after_secs: None,
        },
    };
    if HAS_SYSTEMD {
        service.contents = Some(unit(&service)?);
    }
    let manager = manager()?;
    let started =
        manager.install(service).and_then(|()| manager.start(ServiceStartCtx { label: label() }));
    started.context("the system does not take the service, so start the node by hand")?;
    if HAS_SYSTEMD && !is_root() && !linger() {
        note(
            "It runs only while you are logged in, until you run: sudo loginctl enable-linger $USER",
        );
    }
    Ok(())
}

/// Stops the service and removes it. Says whether there was one.
pub fn remove() -> Result<bool> {
    let manager = manager()?;
    if !super::is_installed() {
        return Ok(false);
    }
    // It may not be running, or not even be known. If it matters, the next step fails too.
    manager.stop(ServiceStopCtx { label: label() }).ok();
    if HAS_SYSTEMD && !unit_folder()?.join(format!("{NAME}.service")).exists() {
        return Ok(false);
    }
    manager
        .uninstall(ServiceUninstallCtx { label: label() })
        .context("cannot remove the service")?;
    Ok(true)
}

/// The system does that, so this process becomes the node.
pub fn supervise(node: Option<Command>, _dir: &Path) -> Result<()> {
    node.map_or(Ok(()), |mut node| Err(node.exec()).context("cannot start the node"))
}

fn manager() -> Result<Box<dyn ServiceManager>> {
    let kind =
        if HAS_SYSTEMD { ServiceManagerKind::Systemd } else { ServiceManagerKind::native()? };
    let mut manager = <dyn ServiceManager>::target(kind);
    anyhow::ensure!(
        manager.available()?,
        "this system has no {kind:?}: have it run `sectionstore node service` at its start"
    );
    manager.set_level(if is_root() { ServiceLevel::System } else { ServiceLevel::User })?;
    Ok(manager)
}

fn unit_folder() -> Result<PathBuf> {
    match is_root() {
        true => Ok(service_manager::systemd_global_dir_path()),
        false => Ok(service_manager::systemd_user_dir_path()?),
    }
}

/// The library's own would break on a folder with a space in its name.
fn unit(service: &ServiceInstallCtx) -> Result<String> {
    let words = service.cmd_iter().map(quote).collect::<Result<Vec<_>>>()?.join(" ");
    let (user, target) = match &service.username {
        Some(id) => (format!("User={id}\n"), "multi-user"),
        None => (String::new(), "default"),
    };
    Ok(format!(
        "[Unit]\nDescription=Sectionstore node\n\n\
         [Service]\nExecStart={words}\n{user}Restart=on-failure\nRestartSec={}\n\
         NoNewPrivileges=yes\nUMask=0077\n\n\
         [Install]\nWantedBy={target}.target\n",
        RETRY.as_secs()
    ))
}

fn quote(word: &OsStr) -> Result<String> {
    let word = word.to_str().with_context(|| format!("systemd needs UTF-8: rename {word:?}"))?;
    let escapes = [("\\", "\\\\"), ("\"", "\\\""), ("\n", "\\n"), ("%", "%%"), ("$", "$$")];
    let escaped = escapes.iter().fold(word.to_owned(), |word, (from, to)| word.replace(from, to));
    Ok(format!("\"{escaped}\""))
}

/// Has systemd start this user's services at boot, and not only at a login.
fn linger() -> bool {
    let asked = Command::new("loginctl").args(["--no-ask-password", "enable-linger"]).output();
    asked.is_ok_and(|output| output.status.success())
}

fn label() -> ServiceLabel {
    ServiceLabel { qualifier: None, organization: None, application: NAME.into() }
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}
