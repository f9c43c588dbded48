//! A cluster from `nordlicht up`, and ways to talk to it as a user does.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use nordlicht_api::client::{Client, Scope};
use nordlicht_core::NodeId;
use nordlicht_wire::Window;
use serde_json::Value;
use tempfile::TempDir;

pub use crate::common::eventually;
use crate::common::{Permit, permit};

pub const DEVICES: u32 = 600;
const DEADLINE: Duration = Duration::from_secs(60);

pub fn nordlicht() -> Command {
    Command::new(env!("CARGO_BIN_EXE_nordlicht"))
}

/// A process that is asked to stop, and waited for, when it is dropped.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = kill(Pid::from_raw(self.0.id().cast_signed()), Signal::SIGINT);
        _ = self.0.wait();
    }
}

pub struct Paused(Pid);

impl Drop for Paused {
    fn drop(&mut self) {
        _ = kill(self.0, Signal::SIGCONT);
    }
}

pub struct Cluster {
    pub client: Client,
    _up: Running,
    dir: PathBuf,
    _folder: TempDir,
    _permit: Permit,
}

impl Cluster {
    /// Returns when every region is controlled and covered.
    pub fn start() -> Self {
        Self::of(|_| format!("up --devices {DEVICES} --dir cluster"))
    }

    /// The same for the cluster of a drill, which is never judged.
    pub fn playing(scenario: &str) -> Self {
        Self::of(|folder| {
            std::fs::write(folder.join("scenario.toml"), scenario).unwrap();
            "drill scenario.toml --out drill".to_owned()
        })
    }

    /// `line` gives the subcommand, which runs in the folder.
    pub fn of(line: impl FnOnce(&Path) -> String) -> Self {
        let (permit, folder) = (permit(), TempDir::new().unwrap());
        let (mut up, line) = (nordlicht(), line(folder.path()));
        let up =
            Running(up.args(line.split(' ')).current_dir(&folder).stdout(Stdio::null()).spawn().unwrap());
        let dir = folder.path().join(if line.starts_with("drill") { "drill/cluster" } else { "cluster" });
        let client = eventually("the cluster's files", || Client::open(&dir).ok());
        for index in 0..client.urls().len() {
            eventually("a healthy cluster", || {
                let status = client.only(index).status().ok()?;
                let well = status.regions.iter().all(|r| !r.window.partial && r.activation.is_some());
                (well && status.one_copy.is_empty()).then_some(())
            });
        }
        Self { client, _up: up, dir, _folder: folder, _permit: permit }
    }

    /// The first `count` windows in a row, from `from` on, in which every device is counted.
    pub fn await_whole(&self, from: Window, count: u64) -> Range<Window> {
        eventually("whole windows in a row", || {
            let all = self.client.windows(Scope::Regions, &[], from..Window::NEVER).ok()?;
            let windows: Vec<_> = all.chunk_by(|a, b| a.window() == b.window()).collect();
            let mut runs = windows.split(|regions| regions.iter().any(|it| it.coverage < 1.0));
            let first = runs.find(|run| run.len() as u64 >= count)?[0][0].window();
            Some(first..first.plus(count))
        })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn try_run(&self, line: &str) -> Output {
        nordlicht().args(line.split(' ')).args(["--dir", "."]).current_dir(self.dir()).output().unwrap()
    }

    /// Runs a subcommand that must succeed, and returns what it printed.
    pub fn run(&self, line: &str) -> String {
        let output = self.try_run(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Runs a subcommand that must exit 2, and returns its complaint.
    pub fn refused(&self, line: &str) -> String {
        let output = self.try_run(line);
        assert_eq!(output.status.code(), Some(2), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }

    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(line)).unwrap()
    }

    pub fn token(&self, role: &str) -> String {
        self.run(&format!("token --role {role} --name {role}")).trim_end().to_owned()
    }

    pub fn kill(&self, node: NodeId) {
        kill(self.pid(node), Signal::SIGKILL).unwrap();
    }

    /// The node goes on when the result is dropped.
    pub fn pause(&self, node: NodeId) -> Paused {
        let pid = self.pid(node);
        kill(pid, Signal::SIGSTOP).unwrap();
        // On a crowded machine, its other threads go on until one of them has taken the signal.
        let is_stopped = |task: std::fs::DirEntry| {
            std::fs::read_to_string(task.path().join("stat")).map_or(true, |stat| stat.contains(") T "))
        };
        eventually("the pause", || {
            std::fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten().all(is_stopped).then_some(())
        });
        Paused(pid)
    }

    fn pid(&self, node: NodeId) -> Pid {
        let pid = eventually("a node's pid", || {
            self.client.nodes().ok()?.nodes.into_iter().find(|found| found.node_id() == node)?.pid
        });
        Pid::from_raw(pid.cast_signed())
    }

    /// Sends `request`, such as `GET /v1/nodes`, to the first aggregator, and leaves the reply unread.
    pub fn send(&self, request: &str, token: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.client.urls()[0].trim_start_matches("http://")).unwrap();
        let bearer =
            if token.is_empty() { String::new() } else { format!("Authorization: Bearer {token}\r\n") };
        let (line, headers) = request.split_at(request.find('\r').unwrap_or(request.len()));
        write!(stream, "{line} HTTP/1.0{headers}\r\n{bearer}\r\n").unwrap();
        stream.set_read_timeout(Some(DEADLINE)).unwrap();
        stream
    }

    /// The status and body of a reply.
    pub fn http(&self, request: &str, token: &str) -> (u16, String) {
        let mut reply = String::new();
        self.send(request, token).read_to_string(&mut reply).unwrap();
        (reply[9..12].parse().unwrap(), reply.split_once("\r\n\r\n").unwrap().1.to_owned())
    }
}
