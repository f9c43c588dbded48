//! Child processes that can't outlive their parent, and what they use.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getppid};
use nordlicht_core::NodeId;
use nordlicht_runtime::ClusterDir;

use super::machine::{self, Place};

/// Read once: if the binary is replaced, the kernel's answer no longer names a file.
static PROGRAM: LazyLock<PathBuf> =
    LazyLock::new(|| std::env::current_exe().unwrap_or_else(|_| "nordlicht".into()));

/// Has the simulator's allocator keep what is freed. The simulator touches a reserve before it begins.
const KEEP_MEMORY: (&str, &str) = ("MIMALLOC_PURGE_DELAY", "-1");

/// The hidden `tethered` command: has the kernel kill this process when `parent` dies, then becomes
/// `nordlicht ARGUMENTS`. That holds even if the parent gets SIGKILL, or this process is paused.
pub fn tether(parent: i32, place: &Place, arguments: &[OsString]) -> Result<std::convert::Infallible> {
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    ensure!(getppid() == Pid::from_raw(parent), "the process that started this one has gone");
    rustix::process::nice(place.niceness.into())?;
    machine::keep_to(&place.cores)?;
    Err(Command::new(&*PROGRAM).args(arguments).exec().into())
}

/// Killed when dropped. Start it from the main thread: the kernel ties it to the thread that started it.
pub struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    pub fn node(cluster: &ClusterDir, node: NodeId, logs: &Path, place: &Place) -> Result<Self> {
        let config = cluster.config_path(node);
        let log = logs.join(format!("{}-{}.log", node.role.name(), node.index));
        Self::start(&[node.role.name().as_ref(), "--config".as_ref(), config.as_os_str()], log, false, place)
    }

    /// Runs `nordlicht ARGUMENTS`. Its errors go to `log`, and so does its output unless it is `piped`.
    pub fn start(arguments: &[&OsStr], log: PathBuf, piped: bool, place: &Place) -> Result<Self> {
        let file = File::options().create(true).append(true).open(&log);
        let file = file.with_context(|| format!("cannot write {}", log.display()))?;
        let (stdin, stdout) =
            if piped { (Stdio::piped(), Stdio::piped()) } else { (Stdio::null(), file.try_clone()?.into()) };
        let child = Command::new(&*PROGRAM)
            .envs(piped.then_some(KEEP_MEMORY))
            .args(["tethered", &std::process::id().to_string()])
            .args(place.arguments())
            .arg("--")
            .args(arguments)
            .stdin(stdin)
            .stdout(stdout)
            .stderr(file)
            // A group of its own keeps the terminal's Ctrl-C away, so the parent decides the order of stopping.
            .process_group(0)
            .spawn();
        Ok(Self { child: child.with_context(|| format!("cannot start {}", PROGRAM.display()))?, log })
    }

    pub fn pipes(&mut self) -> Option<(ChildStdin, ChildStdout)> {
        self.child.stdin.take().zip(self.child.stdout.take())
    }

    /// Only until [`Self::exited`] has returned a status: after that the id may be another process's.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        kill(self.pid(), signal).with_context(|| format!("cannot send {signal}"))
    }

    pub fn exited(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// User and kernel time of all its threads.
    pub fn cpu(&self) -> Option<Duration> {
        Some(nix::time::clock_getcpuclockid(self.pid()).ok()?.now().ok()?.into())
    }

    /// One of the kernel's figures: `VmRSS` is what is resident now, and `VmHWM` its peak.
    pub fn memory_mb(&self, figure: &str) -> Option<f64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid())).ok()?;
        let kilobytes = status
            .lines()
            .find_map(|line| line.strip_prefix(figure)?.strip_prefix(':')?.trim().strip_suffix(" kB"))?;
        Some(kilobytes.parse::<f64>().ok()? / 1024.0)
    }

    /// How it ended, with the error or panic that its log ends in.
    pub fn cause(&self, status: ExitStatus) -> String {
        let log = std::fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let tail: Vec<&str> = log.lines().rev().take(100).collect();
        let start = tail.iter().position(|line| line.contains("panicked at") || line.starts_with("error: "));
        let words = start.into_iter().flat_map(|start| tail[..=start].iter().rev().take(2));
        let words: String = words.map(|line| format!(" {line}")).collect();
        format!("{status}{words} (see {})", self.log.display())
    }

    /// Why a node gets no work, if that is the last line of its log.
    pub fn complaint(&self) -> Option<String> {
        let log = std::fs::read_to_string(&self.log).ok()?;
        Some(log.lines().next_back()?.split_once("not serving: ")?.1.to_owned())
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.child.id() as i32)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if the process has been waited for already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
