//! nginx serving records from files, as the yardstick for a hot cache.

use std::fs::{self, Permissions};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command};
use std::thread::available_parallelism;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::subject::Subject;
use crate::{Gateway, Record, Routes, wait_for};

pub struct Nginx {
    master: Child,
    address: SocketAddr,
    _folder: TempDir,
}

impl Nginx {
    /// Serves `records` at the gateway's routes, with a worker for each core.
    pub fn serve(records: &[Record]) -> Result<Self> {
        // Its workers may run as another user.
        let folder =
            tempfile::Builder::new().permissions(Permissions::from_mode(0o755)).tempdir()?;
        let root = folder.path();
        fs::create_dir(root.join("a"))?;
        for record in records {
            fs::write(root.join("a").join(&record.link), record.content.bytes())?;
        }
        let (address, workers) =
            (TcpListener::bind("127.0.0.1:0")?.local_addr()?, available_parallelism()?);
        let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|kind| format!("{kind}_temp_path tmp;"))
            .concat();
        let config = format!(
            "daemon off; pid pid; worker_processes {workers}; events {{}}
             http {{ access_log off; sendfile on; tcp_nopush on; keepalive_requests 1000000;
                     {temporary} server {{ listen {address} reuseport; root .; }} }}"
        );
        fs::write(root.join("nginx.conf"), config)?;
        let mut command = Command::new("nginx");
        command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(root);
        let master = command.spawn().context("cannot start nginx")?;
        Ok(Self { master, address, _folder: folder })
    }

    /// Waits until all workers have started.
    pub fn subject(&self) -> Result<Subject<'static>> {
        let gateway_pids = wait_for("nginx", || {
            TcpStream::connect(self.address)?;
            let list =
                fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.master.id()))?;
            let pids = list.split_whitespace().map(str::parse).collect::<Result<Vec<_>, _>>()?;
            ensure!(pids.len() == available_parallelism()?.get(), "some workers are missing");
            Ok(pids)
        })?;
        let gateway = Gateway::new(&format!("http://{}", self.address), None, Routes::default());
        Ok(Subject { gateway, gateway_pids, node_pids: Vec::new(), network: None })
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        // Only this signal ends the workers too.
        let signalled = kill_process(Pid::from_child(&self.master), Signal::TERM);
        if signalled.is_err() || self.master.wait().is_err() {
            eprintln!("nginx may still be running");
        }
    }
}
