//! Network namespaces, and home routers made of them. This needs Linux, root, iproute2 and nftables.

use std::env;
use std::io::Read;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

use crate::process::output;

/// The variable that is set for the copy of a command that [`isolated`] runs.
pub const ISOLATED: &str = "SECTIONSTORE_LAB_ISOLATED";

/// This command again, in new namespaces, so that all that it starts ends with it.
pub fn isolated() -> Result<Command> {
    let mut unshare = Command::new("unshare");
    unshare.env(ISOLATED, "1").args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]);
    unshare.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
    // A namespace's first process ignores Ctrl-C, so a shell takes that place.
    unshare.args(["sh", "-c", r#""$0" "$@"; exit"#]);
    unshare.arg(env::current_exe()?).args(env::args_os().skip(1));
    Ok(unshare)
}

/// How a router picks the public port for a packet.
#[derive(Clone, Copy, Debug)]
pub enum Nat {
    /// It keeps the private one, so holes can be punched.
    Preserving,
    /// It draws one for each destination, so two such homes can meet only at a relay.
    Random,
}

/// A network namespace. It lasts while the process that holds it can read from ours.
pub struct Namespace(Child);

impl Namespace {
    /// One with nothing but loopback.
    pub fn new() -> Result<Self> {
        let mut holder = Command::new("unshare");
        holder.args(["--net", "sh", "-c", "ip link set lo up && echo && exec cat"]);
        let mut holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let ready = holder.stdout.take().expect("it is piped").read_exact(&mut [0]);
        ready.context("cannot make a network namespace")?;
        Ok(Self(holder))
    }

    /// What names it to `ip link set DEVICE netns`.
    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// `command`, but in here, and with only those variables that were set for it.
    pub fn enter(&self, command: &Command) -> Command {
        // With a whole path it is spawned without a fork, which is slow in a large process.
        let mut entered = Command::new("/usr/bin/nsenter");
        entered.args(["--net", "--target", &self.id().to_string()]);
        entered.arg(command.get_program()).args(command.get_args()).stdin(Stdio::null());
        entered
            .env_clear()
            .envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        entered.current_dir(command.get_current_dir().unwrap_or("/".as_ref()));
        entered
    }

    /// Runs a shell script in here.
    pub fn set(&self, script: &str) -> Result<()> {
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).env("PATH", "/usr/sbin:/usr/bin:/sbin:/bin");
        output(&mut self.enter(&shell)).map(drop)
    }

    /// Joins its new interface `own` to the new `theirs` of `other`.
    pub fn wire(&self, own: &str, other: &Self, theirs: &str) -> Result<()> {
        self.set(&format!(
            "ip link add name {own} type veth peer name {theirs} netns {}",
            other.id()
        ))
    }

    /// Gives `device` this address alone, and makes it the way to everywhere.
    pub fn number(&self, device: &str, address: &str, route: &str) -> Result<()> {
        self.set(&format!(
            "ip -4 addr flush dev {device}; ip addr add {address} dev {device}
             ip link set {device} up; ip route replace default {route} dev {device}"
        ))
    }

    /// Makes this a router whose outside is the interface `wan`, and gives the machine behind it.
    /// It masquerades and lets in only answers, as real ones do. All homes use one private address.
    pub fn route_for_a_home(&self, nat: Nat) -> Result<Self> {
        let host = Self::new()?;
        self.wire("lan", &host, "eth")?;
        let ports = match nat {
            Nat::Preserving => "",
            Nat::Random => "fully-random",
        };
        self.set(&format!(
            "ip addr add 192.168.1.1/24 dev lan; ip link set lan up
             echo 1 > /proc/sys/net/ipv4/ip_forward
             nft 'table ip home {{
               counter asks {{}}
               chain watch {{ type filter hook prerouting priority 0; udp dport {{ 1900, 5351 }} counter name asks; }}
               chain out {{ type nat hook postrouting priority srcnat; oifname wan masquerade {ports}; }}
               chain own {{ type filter hook input priority 0; iifname wan drop; }}
               chain pass {{ type filter hook forward priority 0; iifname wan ct state != established drop; }}
             }}'"
        ))?;
        host.number("eth", "192.168.1.2/24", "via 192.168.1.1")?;
        Ok(host)
    }

    /// From now on this router forgets a flow of UDP that has been silent for so many `seconds`.
    pub fn forget_holes_after(&self, seconds: u32) -> Result<()> {
        let setting = "/proc/sys/net/netfilter/nf_conntrack_udp_timeout";
        self.set(&format!("echo {seconds} > {setting}; echo {seconds} > {setting}_stream"))
    }

    /// From now on this router passes on nothing but TCP, as in many offices.
    pub fn block_udp(&self) -> Result<()> {
        self.set("nft insert rule ip home pass meta l4proto udp drop")
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        if let Err(error) = self.0.wait() {
            eprintln!("cannot end a namespace: {error}");
        }
    }
}
