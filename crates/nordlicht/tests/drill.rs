//! Small drills on real processes. They assert that the cluster is safe and live, and never its speed.

mod common;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use common::{eventually, permit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

const CLUSTER: &str = "seed = 1\nduration_s = 7\n\
    [cluster]\ngateways = 3\naggregators = 2\ncontrollers = 2\nrelays = 2\ncoordinators = 3\n\
    [fleet]\ndevices = 900\nfeeders = 6\nregions = 2\n\
    [[grid]]\nat = 1.0\nuntil = 5.0\nhz = 49.75\n";

fn nordlicht(folder: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_nordlicht"));
    command.env_remove("NORDLICHT_ARCHIVE_URL").current_dir(folder).args(arguments.split(' '));
    command
}

/// Killed when a test fails, which ends its own children too.
struct Running(Child);

impl Running {
    fn start(folder: &Path, arguments: &str) -> Self {
        Self(nordlicht(folder, arguments).stdout(Stdio::null()).spawn().unwrap())
    }

    fn signal(&mut self, signal: Signal) -> Option<i32> {
        kill(Pid::from_raw(self.0.id() as i32), signal).unwrap();
        self.0.wait().unwrap().code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn scenario(faults: &str) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("s.toml"), format!("{CLUSTER}{faults}")).unwrap();
    folder
}

fn in_three_sites(faults: &str) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let cluster = CLUSTER.replace("[fleet]", "sites = 3\nsite_rtt_ms = 6\n[fleet]");
    fs::write(folder.path().join("s.toml"), cluster + faults).unwrap();
    folder
}

fn fault(at: f64, until: f64, keys: &str) -> String {
    format!("[[fault]]\nat = {at}\nuntil = {until}\n{}\n", keys.replace("; ", "\n"))
}

fn json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// If the whole machine stands still for much of a command's hold, devices are right to revert.
fn only_reverted_in_a_stall(report: &Value, summary: &str) -> bool {
    let mut findings = summary.lines().filter_map(|line| line.strip_prefix("! ")?.split(':').next());
    report["simulator_lag_p99_ms"].as_f64() > Some(250.0)
        && report["needless_reversions"].as_u64() > Some(0)
        && findings.all(|kind| ["needless_reversions", "late", "void"].contains(&kind))
}

/// Returns the faults as they were carried out.
fn assert_safe_and_live(folder: &Path, output: &Output) -> Vec<Value> {
    let said = String::from_utf8_lossy(&output.stderr) + String::from_utf8_lossy(&output.stdout);
    assert!(folder.join("out/report.json").exists(), "{said}");
    let report = json(&folder.join("out/report.json"));
    assert!(
        report["safe"] == true && (report["live"] == true || only_reverted_in_a_stall(&report, &said)),
        "{said}"
    );
    assert!(report["readings"]["acked"].as_u64() > Some(20_000), "{said}");
    assert_eq!(processes_in(folder), 0);
    let faults = json(&folder.join("out/record/run.json"))["faults"].as_array().unwrap().clone();
    assert!(faults.iter().all(|fault| fault["failed"].is_null()), "{said}");
    faults
}

fn play(faults: &[String]) -> Vec<Value> {
    play_in(scenario(&faults.concat()))
}

fn play_in(folder: tempfile::TempDir) -> Vec<Value> {
    let _permit = permit();
    let output = nordlicht(folder.path(), "drill s.toml --out out").output().unwrap();
    assert!(!folder.path().join("out/cluster").exists());
    assert_safe_and_live(folder.path(), &output)
}

/// The processes whose command line names the folder.
fn processes_in(folder: &Path) -> usize {
    proc_folders_of(folder).len()
}

/// The folders in `/proc` of the processes whose command line names `folder`.
fn proc_folders_of(folder: &Path) -> Vec<PathBuf> {
    let names_folder = |process: &PathBuf| {
        fs::read(process.join("cmdline"))
            .is_ok_and(|line| String::from_utf8_lossy(&line).contains(folder.to_str().unwrap()))
    };
    fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path()).filter(names_folder).collect()
}

/// A dying process loses its command line first, and keeps its sockets and locks until its last thread has ended.
fn has_ended(process: &Path) -> bool {
    let is_zombie = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("stat")).map_or(true, |stat| stat.contains(") Z "))
    };
    fs::read_dir(process.join("task")).map_or(true, |threads| threads.flatten().all(is_zombie))
}

fn wait_for_line(log: &Path, line: &str) {
    eventually(line, || fs::read_to_string(log).ok()?.contains(line).then_some(()));
}

#[test]
fn a_fleet_with_scattered_ids_real_meters_and_an_island_is_served() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = "[fleet]\nids = 'scattered'\n\
        meters = [{ share = 0.9, step_mhz = 10, bias_mhz = 10 }, { share = 0.1, average_ms = 200 }]";
    let island = "[[grid]]\nat = 2.0\nuntil = 4.0\nhz = 50.3\nfeeders = [5]\n";
    fs::write(folder.path().join("s.toml"), CLUSTER.replace("[fleet]", fleet) + island).unwrap();
    let _permit = permit();
    assert_safe_and_live(
        folder.path(),
        &nordlicht(folder.path(), "drill s.toml --out out").output().unwrap(),
    );
    let report = json(&folder.path().join("out/report.json"));
    assert_eq!(
        (report["grid"]["max_hz"].as_f64(), report["edges"][0]["owed"].as_u64()),
        (Some(50.3), Some(900))
    );
}

#[test]
fn a_gateway_loses_its_disk_while_a_controller_is_paused() {
    let faults = play(&[
        fault(1.0, 3.0, "do = 'drop_acks'; devices = { node = 'gateway:feeder=0' }"),
        fault(2.0, 4.0, "do = 'kill'; node = 'gateway:feeder=0'; disk = 'empty'"),
        fault(2.0, 4.0, "do = 'pause'; node = 'controller:region=0'"),
    ]);
    assert!(faults[0]["devices"].as_u64() > Some(0));
    assert!(faults[1]["nodes"][0].as_str().unwrap().starts_with("gateway:"));
}

#[test]
fn a_site_is_cut_off_and_then_loses_power() {
    let faults = play_in(in_three_sites(
        &[
            fault(0.5, 1.5, "do = 'drop_acks'; devices = { node = 'site:1' }"),
            fault(1.0, 2.0, "do = 'cut'; node = 'site:1'; from = ['site:2']"),
            fault(3.0, 4.0, "do = 'kill'; node = 'site:2'"),
        ]
        .concat(),
    ));
    assert!((1..600).contains(&faults[0]["devices"].as_u64().unwrap()));
    assert_eq!(faults[1]["nodes"].as_array().unwrap().len(), 5);
    assert_eq!(faults[1]["from"], faults[2]["nodes"]);
    assert_eq!(faults[2]["nodes"].as_array().unwrap().len(), 2);
}

#[test]
fn the_past_of_a_site_that_stays_dead_is_copied_again() {
    let (_permit, folder) = (permit(), in_three_sites("[[fault]]\nat = 1\ndo = 'kill'\nnode = 'site:1'\n"));
    let (folder, path) = (folder.path(), folder.path().join("s.toml"));
    let history = "history = { hours = 1, every_s = 30 }\nrepair_after_s = 1\n";
    fs::write(&path, history.to_owned() + &fs::read_to_string(&path).unwrap()).unwrap();
    assert_safe_and_live(folder, &nordlicht(folder, "drill s.toml --out out").output().unwrap());
    let report = json(&folder.join("out/report.json"));
    let [history, copied] = ["history_bytes", "copied_bytes"].map(|key| report[key].as_u64().unwrap());
    assert!(history > 900 * 120 && copied > history / 3, "{history} {copied}");
    assert_eq!(
        fs::read_to_string(folder.join("out/logs/gateway-1.log")).unwrap().matches("started").count(),
        1
    );
}

#[test]
fn every_server_loses_power() {
    assert_eq!(
        play(&[fault(2.0, 3.0, "do = 'kill'; node = 'all'")])[0]["nodes"].as_array().unwrap().len(),
        12
    );
}

#[test]
fn faults_overlap_and_find_their_nodes_without_an_aggregator() {
    let faults = play(&[
        fault(0.5, 4.0, "do = 'stop'; node = 'aggregator:all'"),
        fault(1.0, 3.0, "do = 'pause'; node = 'coordinator:follower'"),
        fault(1.0, 5.0, "do = 'slow_disk'; node = 'coordinator:follower'; delay_ms = 50"),
        fault(1.0, 3.0, "do = 'clock'; node = 'coordinator:leader'; step_s = 3600"),
        fault(1.0, 4.0, "do = 'cut'; node = 'gateway:0'; from = ['devices']; direction = 'out'"),
        fault(2.0, 3.0, "do = 'kill'; node = 'gateway:0'; disk = 'torn'"),
    ]);
    let mut coordinators: Vec<_> =
        faults.iter().filter_map(|fault| fault["nodes"][0].as_str()?.strip_prefix("coordinator:")).collect();
    coordinators.sort_unstable();
    assert_eq!(coordinators, ["0", "1", "2"]);
}

#[test]
fn a_host_loses_power_and_rejoins() {
    let _permit = permit();
    let folder = scenario(&fault(2.0, 5.0, "do = 'kill'; node = 'gateway:2'; outside = true"));
    let (folder, path) = (folder.path(), folder.path().join("s.toml"));
    let history = "history = { hours = 0.1, every_s = 5 }\n";
    fs::write(&path, history.to_owned() + &fs::read_to_string(&path).unwrap()).unwrap();
    // Addresses of its own keep the fixed ports clear of any other run on this machine.
    let [.., high, low] = std::process::id().to_be_bytes();
    let hosts = format!(
        "boots_per_s = 2000\n[[host]]\nname = 'a'\naddress = '127.{high}.{low}.2'\nsimulator = true\n\
         nodes = ['gateway:0', 'aggregator:all', 'controller:all', 'relay:all']\n\
         [[host]]\nname = 'b'\naddress = '127.{high}.{low}.3'\nsimulator = true\nnodes = ['gateway:1', 'coordinator:all']\n\
         [[host]]\nname = 'c'\naddress = '127.{high}.{low}.4'\nnodes = ['gateway:2']\n"
    );
    fs::write(folder.join("hosts.toml"), hosts).unwrap();
    assert!(
        nordlicht(folder, "prepare s.toml --hosts hosts.toml --out p").output().unwrap().status.success()
    );

    let start = |host| Running::start(folder, &format!("drill p --host {host} --out {host}"));
    let mut hosts = ["a", "b", "c"].map(start);
    wait_for_line(&folder.join("c/logs/drill.log"), "kill gateway:2");
    let nodes = proc_folders_of(&folder.join("c"));
    assert!(!nodes.is_empty());
    hosts[2].signal(Signal::SIGKILL);
    eventually("its node to end", || nodes.iter().all(|node| has_ended(node)).then_some(()));
    hosts[2] = start("c");
    assert!(hosts.iter_mut().all(|host| host.0.wait().unwrap().success()));

    assert_safe_and_live(folder, &nordlicht(folder, "collect a b c --out out").output().unwrap());
    assert_eq!(json(&folder.join("out/record/run.json"))["hosts"].as_object().unwrap().len(), 4);
}

#[test]
fn no_process_outlives_a_drill_that_is_interrupted_or_killed() {
    let (_permit, folder) = (permit(), scenario(&fault(0.0, 6.0, "do = 'pause'; node = 'relay:0'")));
    for (signal, code) in [(Signal::SIGINT, Some(130)), (Signal::SIGKILL, None)] {
        let mut drill = Running::start(folder.path(), &format!("drill s.toml --out {signal}"));
        wait_for_line(&folder.path().join(signal.as_str()).join("logs/drill.log"), "pause relay:0");
        assert_eq!(processes_in(folder.path()), 13);
        assert_eq!(drill.signal(signal), code);
        eventually("its processes to end", || (processes_in(folder.path()) == 0).then_some(()));
    }
}

#[test]
fn bad_input_exits_with_2_and_touches_nothing() {
    let folder = scenario("[[fault]]\nat = 1\ndo = 'pause'\nnode = 'relay:9'");
    let folder = folder.path();
    fs::write(folder.join("good.toml"), CLUSTER).unwrap();
    fs::create_dir(folder.join("logs")).unwrap();
    let cases = [
        ("drill s.toml --out out", "s.toml:20: \"relay:9\" does not exist"),
        ("drill absent.toml --out out", "cannot read absent.toml"),
        ("drill good.toml --out .", "logs exists and no drill wrote it"),
    ];
    for (arguments, cause) in cases {
        let output = nordlicht(folder, arguments).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains(cause), "{arguments}: {said}");
    }
    assert_eq!(fs::read_dir(folder).unwrap().count(), 3);
}

#[test]
fn up_stops_on_ctrl_c_and_resumes_with_a_higher_epoch() {
    let (_permit, folder) = (permit(), tempfile::tempdir().unwrap());
    let controlled_epoch = || {
        let status: Value = serde_json::from_slice(
            &nordlicht(folder.path(), "status --dir d --json").output().unwrap().stdout,
        )
        .ok()?;
        let region = &status["regions"][0];
        region["epoch"].as_u64().filter(|_| region["partial"] == false && !region["controller"].is_null())
    };
    let epochs = ["up --dir d --devices 600", "up --dir d"].map(|arguments| {
        let mut up = Running::start(folder.path(), arguments);
        let epoch = eventually("a region to be covered and controlled", controlled_epoch);
        assert_eq!(nordlicht(folder.path(), "up --dir d").output().unwrap().status.code(), Some(2));
        assert_eq!(up.signal(Signal::SIGINT), Some(0));
        assert_eq!(processes_in(folder.path()), 0);
        epoch
    });
    assert!(epochs[0] < epochs[1]);
}
