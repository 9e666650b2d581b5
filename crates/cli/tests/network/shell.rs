//! A user at a terminal, in a folder of their own.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use sectionstore_lab::{Network, wait_for};
use sectionstore_protocol::notice::{Step, StewardKey};
use sectionstore_protocol::{Notices, Ticket, codec};
use serde_json::Value;
use tempfile::TempDir;

use crate::BINARY;

pub struct Shell {
    home: TempDir,
    exported: Vec<(&'static str, PathBuf)>,
}

impl Shell {
    pub fn new() -> Self {
        Self { home: TempDir::new().unwrap(), exported: Vec::new() }
    }

    /// With the ticket and the grant in its environment, as `dev` advises.
    pub fn of(network: &Network) -> Self {
        let names = ["SECTIONSTORE_TICKET", "SECTIONSTORE_GRANT"];
        Self {
            exported: names.map(|name| (name, network.dir().join("dev.json"))).into(),
            ..Self::new()
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    /// Writes a private file.
    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.path(name), content).unwrap();
        fs::set_permissions(self.path(name), PermissionsExt::from_mode(0o600)).unwrap();
    }

    /// The binary with the arguments in `line`.
    pub fn command(&self, line: &str) -> Command {
        let mut command = self.program(BINARY);
        command.args(line.split_whitespace());
        command
    }

    /// Any line of bash, with the binary on the `PATH`. A simple command takes over the process.
    pub fn bash(&self, line: &str) -> Command {
        let folder = Path::new(BINARY).parent().unwrap().display();
        let mut command = self.program("bash");
        command.env("PATH", format!("{folder}:{}", std::env::var("PATH").unwrap()));
        command.args(["-euo", "pipefail", "-c", line]);
        command
    }

    fn program(&self, name: &str) -> Command {
        let mut command = Command::new(name);
        command.current_dir(&self.home).stdin(Stdio::null());
        command.env_clear().env("HOME", self.home.path()).envs(self.exported.clone());
        // As long as tests wait for anything else that has no promised time.
        command.env("SECTIONSTORE_NOTICE_PATIENCE", "360");
        command
    }

    /// What the command prints, if it succeeds.
    pub fn run(&self, line: &str) -> Result<String> {
        printed(self.command(line))
    }

    /// The same for a line of [`Self::bash`].
    pub fn script(&self, line: &str) -> Result<String> {
        printed(self.bash(line))
    }

    /// Has the steward's `action` sign offline in `dir`, and announces that where no key is, so that it is not sealed.
    pub fn carries(&self, action: &str, dir: &str) -> Result<()> {
        self.script(&format!(
            "env -u SECTIONSTORE_TICKET sectionstore steward {action} --dir {dir}
             mkdir -p stick; cp {dir}/notice* stick/; sectionstore steward announce stick/notice"
        ))
        .map(drop)
    }

    /// Gives the notice in `dir` a higher number than the network's, as offline signing does if that is not sealed.
    pub fn outnumber(&self, dir: &str) -> Result<()> {
        let read = |file| self.script(&format!("cat {dir}/{file}"));
        let network =
            sectionstore_protocol::Network::new(read("ticket")?.parse::<Ticket>()?.genesis)?;
        let key: StewardKey = codec::from_word("stewardkey", &read("key")?)?;
        let mut notices: Notices = codec::from_word("notice", &read("notice")?)?;
        for _ in 0..100 {
            notices.amend_steward_by(&network, &key.secret, Step::LastSeal, |_| {})?;
        }
        self.write(&format!("{dir}/notice"), codec::to_word("notice", &notices));
        Ok(())
    }

    /// All that a steward's command prints, if it delivers its notice. It is for a network that may be unable
    /// to confirm that, and so the command need not end well.
    pub fn delivers(&self, line: &str) -> Result<String> {
        match self.script(&format!("sectionstore {line} --patience 5 2>&1")) {
            Err(error) if error.to_string().contains("the notice is delivered, but") => {
                Ok(error.to_string())
            }
            said => said,
        }
    }

    pub fn json(&self, line: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.run(&format!("{line} --json"))?)?)
    }

    /// Checks that the command fails with no result, and one line that has `advice` in it.
    #[track_caller]
    pub fn refuses(&self, line: &str, advice: &str) -> String {
        let output = self.command(line).output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(matches!(output.status.code(), Some(1 | 2)), "`{line}`: {}", output.status);
        assert!(error.starts_with("error: ") && error.contains(advice), "`{line}`: {error}");
        assert_eq!((error.lines().count(), output.stdout.len()), (1, 0), "`{line}`: {error}");
        error
    }

    /// Runs the command in the background, with all its output in the file `log`.
    pub fn spawn(&self, line: &str, log: &str) -> Job {
        self.start(self.command(line), log)
    }

    /// The same for any command.
    pub fn start(&self, mut command: Command, log: &str) -> Job {
        let file = fs::File::create(self.path(log)).unwrap();
        let child = command.stdout(file.try_clone().unwrap()).stderr(file).spawn();
        Job { child: child.unwrap(), log: self.path(log) }
    }
}

/// What `command` prints, if it succeeds.
pub fn printed(mut command: Command) -> Result<String> {
    let (output, words) = (command.output()?, command.get_args().collect::<Vec<_>>());
    let [said, complained] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    // A line of bash may have sent its errors to the standard output.
    let why = if complained.is_empty() { said } else { complained };
    ensure!(output.status.success(), "{words:?}: {why}");
    Ok(String::from_utf8(output.stdout)?.trim_end().to_owned())
}

/// A process that is killed when this is dropped.
pub struct Job {
    child: Child,
    log: PathBuf,
}

impl Job {
    /// Waits until it has printed a line with `text` in it, and gives that line.
    pub fn says(&self, text: &str) -> Result<String> {
        wait_for(text, || {
            let log = fs::read_to_string(&self.log)?;
            log.lines().find(|line| line.contains(text)).map(str::to_owned).context(log.clone())
        })
    }

    /// How often it has printed `text`.
    pub fn count(&self, text: &str) -> usize {
        fs::read_to_string(&self.log).unwrap().matches(text).count()
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }

    /// Sends it `signal`, and waits for its end.
    pub fn end(mut self, signal: Signal) -> Result<ExitStatus> {
        self.signal(signal)?;
        Ok(self.child.wait()?)
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

/// Whether only its owner can read or write `path`.
pub fn is_private(path: &Path) -> bool {
    fs::metadata(path).unwrap().permissions().mode() & 0o077 == 0
}

/// A port that nothing uses, between the lab's and those that the system hands to other tests' nodes.
pub fn free_port() -> u16 {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    let next = || std::process::id() * 8 + TRIED.fetch_add(1, Ordering::Relaxed);
    // The two suites run side by side, and a test may bind its port long after it has chosen it.
    let first = if env!("CARGO_CRATE_NAME") == "system" { 26_000 } else { 20_000 };
    let mut ports = std::iter::repeat_with(|| first + (next() % 6_000) as u16);
    let is_free = |socket| UdpSocket::bind(socket).is_ok() && TcpListener::bind(socket).is_ok();
    ports.find(|port| is_free(("127.0.0.1", *port))).unwrap()
}
