//! The service under Windows. It runs as `LocalService`, which has few rights, and is given the folder.
//!
//! Windows keeps no log of a service's output, and speaks to it in a way of its own. So the service is
//! a small process that does both, and runs an ordinary node as its child.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use windows_service::service::{
    ServiceAccess, ServiceControl, ServiceControlAccept, ServiceErrorControl, ServiceExitCode,
    ServiceInfo, ServiceStartType, ServiceState, ServiceStatus, ServiceType,
};
use windows_service::service_control_handler::{self, ServiceControlHandlerResult as Handled};
use windows_service::service_manager::{ServiceManager, ServiceManagerAccess};
use windows_service::{Error, define_windows_service, service_dispatcher};

use super::{NAME, RETRY, START, arguments};
use crate::node::update::Shelf;

const ACCOUNT: &str = r"NT AUTHORITY\LocalService";
/// The same in any language.
const ACCOUNT_ID: &str = "*S-1-5-19";
const ERROR_ACCESS_DENIED: i32 = 5;
const ERROR_SERVICE_DOES_NOT_EXIST: i32 = 1060;
/// A longer log is renamed, in place of the one before.
const LOG_BYTES: u64 = 4 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The node and its folder, on their way to [`serve`], which Windows calls without them.
static JOB: Mutex<Option<(Command, PathBuf)>> = Mutex::new(None);

/// Where the service's copy of the program is. Only administrators can change it there.
pub fn program() -> Result<PathBuf> {
    let programs = std::env::var_os("ProgramFiles").context("%ProgramFiles% is not set")?;
    Ok(Path::new(&programs).join(r"Sectionstore\sectionstore.exe"))
}

/// Where the service's log is.
pub fn log(dir: &Path) -> String {
    dir.join("log.txt").display().to_string()
}

/// Installs the service, and starts it.
pub fn add(program: &Path, dir: &Path) -> Result<()> {
    // If the service made the shelf, it would be closed to the volunteer.
    sectionstore_os::create_private_dir(&Shelf::of(dir).path())?;
    // Private files, as the journal is, inherit nothing.
    grant(dir, "(OI)(CI)M")?;
    fs::read_dir(dir)?.try_for_each(|entry| match entry?.path() {
        file if file.is_file() => grant(&file, "M"),
        shelf if shelf == Shelf::of(dir).path() => grant(&shelf, "(OI)(CI)M"),
        _ => Ok(()),
    })?;
    let info = ServiceInfo {
        name: NAME.into(),
        display_name: "Sectionstore node".into(),
        service_type: ServiceType::OWN_PROCESS,
        start_type: ServiceStartType::AutoStart,
        error_control: ServiceErrorControl::Normal,
        executable_path: program.into(),
        launch_arguments: arguments(dir),
        dependencies: Vec::new(),
        account_name: Some(ACCOUNT.into()),
        account_password: None,
    };
    let service = manager()?.create_service(&info, ServiceAccess::START);
    let service =
        service.context("cannot add the service (close the Services window, if it is open)")?;
    service.start::<&str>(&[]).context("cannot start the service")
}

/// Stops the service and removes it. Says whether there was one.
pub fn remove() -> Result<bool> {
    let access = ServiceAccess::QUERY_STATUS | ServiceAccess::STOP | ServiceAccess::DELETE;
    let service = match manager()?.open_service(NAME, access) {
        Err(error) if is(&error, ERROR_SERVICE_DOES_NOT_EXIST) => return Ok(false),
        service => service.context("cannot open the service")?,
    };
    let deadline = Instant::now() + START;
    while service.query_status()?.current_state != ServiceState::Stopped {
        ensure!(Instant::now() < deadline, "the service does not stop: restart the computer");
        // It cannot be stopped while it starts or stops.
        service.stop().ok();
        thread::sleep(LOOK_EVERY);
    }
    service.delete().context("cannot remove the service")?;
    // Its process lasts a moment longer, and until then its program cannot be replaced or deleted.
    let program = program()?;
    while program.exists()
        && std::env::current_exe()? != program
        && File::options().write(true).open(&program).is_err()
        && Instant::now() < deadline
    {
        thread::sleep(LOOK_EVERY);
    }
    Ok(true)
}

/// Answers Windows, and keeps `node` running until it has left or the service is stopped.
pub fn supervise(node: Option<Command>, dir: &Path) -> Result<()> {
    *JOB.lock().expect("nothing panics under this lock") = node.map(|node| (node, dir.into()));
    service_dispatcher::start(NAME, entry).context("only Windows runs this: see `node install`")
}

define_windows_service!(entry, serve);

fn serve(_: Vec<OsString>) {
    let (stop, stops) = mpsc::channel();
    let handle = move |control| match control {
        ServiceControl::Stop | ServiceControl::Shutdown => {
            stop.send(()).ok();
            Handled::NoError
        }
        ServiceControl::Interrogate => Handled::NoError,
        _ => Handled::NotImplemented,
    };
    // If Windows cannot be told of a failure, nobody can. It then ends this process by itself.
    let Ok(windows) = service_control_handler::register(NAME, handle) else { return };
    let report = |current_state, controls_accepted| {
        windows.set_service_status(ServiceStatus {
            service_type: ServiceType::OWN_PROCESS,
            current_state,
            controls_accepted,
            exit_code: ServiceExitCode::NO_ERROR,
            checkpoint: 0,
            wait_hint: Duration::ZERO,
            process_id: None,
        })
    };
    report(ServiceState::Running, ServiceControlAccept::STOP | ServiceControlAccept::SHUTDOWN).ok();
    if let Some((mut node, dir)) = JOB.lock().expect("nothing panics under this lock").take() {
        while !run_once(&mut node, &dir, &stops).unwrap_or(false) && !is_stopped(&stops, RETRY) {}
    }
    report(ServiceState::Stopped, ServiceControlAccept::empty()).ok();
}

/// Says whether the service is done. A node is made to survive a kill, so that is how it is stopped.
fn run_once(node: &mut Command, dir: &Path, stops: &Receiver<()>) -> io::Result<bool> {
    let mut child =
        node.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    let (output, log) = (child.stderr.take().expect("it is piped"), PathBuf::from(log(dir)));
    thread::scope(|scope| {
        scope.spawn(|| keep_log(output, &log));
        while !is_stopped(stops, LOOK_EVERY) {
            if child.try_wait()?.is_some() {
                // Whoever ends a process chooses its exit code, so that says nothing.
                return Ok(super::is_out(dir));
            }
        }
        child.kill().and_then(|()| child.wait()).ok();
        Ok(true)
    })
}

fn is_stopped(stops: &Receiver<()>, patience: Duration) -> bool {
    stops.recv_timeout(patience) != Err(RecvTimeoutError::Timeout)
}

/// A line that cannot be written is dropped, as the node must never wait for its log.
fn keep_log(output: impl Read, log: &Path) {
    for line in BufReader::new(output).split(b'\n').map_while(Result::ok) {
        if log.metadata().is_ok_and(|file| file.len() > LOG_BYTES) {
            fs::rename(log, log.with_extension("old.txt")).ok();
        }
        let file = File::options().create(true).append(true).open(log);
        file.and_then(|mut file| file.write_all(&[&line[..], b"\r\n"].concat())).ok();
    }
}

fn manager() -> Result<ServiceManager> {
    let access = ServiceManagerAccess::CONNECT | ServiceManagerAccess::CREATE_SERVICE;
    match ServiceManager::local_computer(None::<&str>, access) {
        Err(error) if is(&error, ERROR_ACCESS_DENIED) => bail!(
            "Windows lets only an administrator change what starts with it: close this window, \
             right-click the program or the terminal, and choose \"Run as administrator\""
        ),
        manager => manager.context("cannot reach Windows's services"),
    }
}

/// Windows's own tool also passes a folder's new rights on to all that is in it.
fn grant(path: &Path, rights: &str) -> Result<()> {
    let mut icacls = Command::new("icacls");
    let output = icacls.arg(path).args(["/grant", &format!("{ACCOUNT_ID}:{rights}")]).output();
    let is_done = output.context("cannot run icacls")?.status.success();
    ensure!(is_done, "cannot let the service use {}: keep it on an NTFS disk", path.display());
    Ok(())
}

fn is(error: &Error, code: i32) -> bool {
    matches!(error, Error::Winapi(error) if error.raw_os_error() == Some(code))
}
