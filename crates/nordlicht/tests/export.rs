//! Exports from a real cluster agree with what it published, or fail.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use common::eventually;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::reply::Enrolled;
use nordlicht_core::{NodeState, Role};
use nordlicht_runtime::ClusterDir;
use nordlicht_wire::Window;

const NORDLICHT: &str = env!("CARGO_BIN_EXE_nordlicht");
const DEVICES: u64 = 1200;
/// More than a span, so that an export has blocks on both sides of its edges.
const WINDOWS: u64 = 53;

struct Cluster {
    up: Child,
    folder: tempfile::TempDir,
}

impl Cluster {
    /// Also returns a range of windows to which every device has reported, and which therefore can't change.
    fn start() -> (Self, Range<Window>) {
        let folder = tempfile::tempdir().unwrap();
        let mut up = Command::new(NORDLICHT);
        up.current_dir(&folder).args(["up", "--dir", "cluster", "--devices", &DEVICES.to_string()]);
        let cluster = Self { up: up.stdin(Stdio::null()).stdout(Stdio::null()).spawn().unwrap(), folder };
        let client = eventually("the cluster's folder", || Client::open(&cluster.path("cluster")).ok());
        let windows = eventually("full windows", || {
            let now = Window::of_ms(client.nodes().ok()?.time);
            let recent = client.windows(Scope::Regions, &[], now.minus(300)..now).ok()?;
            let windows: Vec<_> = recent.chunk_by(|a, b| a.window() == b.window()).collect();
            let mut runs =
                windows.split(|regions| regions.iter().map(|one| one.revision).sum::<u64>() < DEVICES);
            let first = runs.find(|run| run.len() as u64 >= WINDOWS)?[0][0].window();
            Some(first..first.plus(WINDOWS))
        });
        (cluster, windows)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn try_export(&self, windows: &Range<Window>, arguments: &str) -> Output {
        let [from, to] = [windows.start, windows.end].map(|window| window.start_ms().to_string());
        let mut export = Command::new(NORDLICHT);
        export.current_dir(&self.folder).arg("export").args(arguments.split(' '));
        export.args(["--dir", "cluster", "--from", &from, "--to", &to]).output().unwrap()
    }

    fn export(&self, windows: &Range<Window>, arguments: &str) {
        let output = self.try_export(windows, arguments);
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    }

    fn csv(&self, windows: &Range<Window>, arguments: &str) -> Vec<BTreeMap<String, String>> {
        self.export(windows, &format!("{arguments} --out out.csv"));
        csv::Reader::from_path(self.path("out.csv")).unwrap().deserialize().map(Result::unwrap).collect()
    }

    fn kill_gateways(&self, chosen: impl Fn(u16) -> bool) {
        let client = Client::open(&self.path("cluster")).unwrap();
        let pids: Vec<u32> = eventually("the gateways' pids", || {
            let nodes = client.nodes().ok()?.nodes.into_iter();
            nodes
                .filter(|node| node.role == Role::Gateway && chosen(node.id))
                .map(|node| node.pid.filter(|_| node.state == NodeState::Up))
                .collect()
        });
        pids.into_iter().for_each(|pid| kill(Pid::from_raw(pid as i32), Signal::SIGKILL).unwrap());
    }

    fn assert_sums_match(&self, windows: &Range<Window>, choice: &str) -> usize {
        let number = |row: &BTreeMap<String, String>, column: &str| row[column].parse::<i64>().unwrap();
        let key = |row: &BTreeMap<String, String>| (number(row, "feeder"), row["window_start"].clone());
        let (readings, mut sums, mut seen) =
            (self.csv(windows, &format!("readings{choice}")), BTreeMap::new(), BTreeSet::new());
        for row in &readings {
            assert!(seen.insert((number(row, "device"), &row["time"])), "a reading is there twice");
            let sum: &mut [i64; 3] = sums.entry(key(row)).or_default();
            sum[0] += 1;
            sum[1] += number(row, "power_w") * number(row, "interval_ms") / 25;
            sum[2] += number(row, "frequency_mhz");
        }
        let published: BTreeMap<_, _> = (self.csv(windows, &format!("windows{choice}")).iter())
            .map(|row| {
                (
                    key(row),
                    ["revision", "watt_eighths", "frequency_sum_mhz"].map(|column| number(row, column)),
                )
            })
            .collect();
        assert_eq!(sums, published);
        readings.len()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = kill(Pid::from_raw(self.up.id() as i32), Signal::SIGINT);
        let _ = self.up.wait();
    }
}

fn names(folder: &Path) -> Vec<String> {
    folder.read_dir().unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn an_export_is_whole_or_fails() {
    let (cluster, windows) = Cluster::start();
    let all = (DEVICES * WINDOWS) as usize;
    assert_eq!(cluster.assert_sums_match(&windows, ""), all);
    assert!((1..all / 2).contains(&cluster.assert_sums_match(&windows, " --region 1")));
    assert!(cluster.csv(&(Window(0)..windows.end), "readings").len() >= all);
    let regions = cluster.csv(&windows, "windows --by region");
    assert_eq!(regions.iter().map(|row| row["revision"].parse::<usize>().unwrap()).sum::<usize>(), all);
    for table in ["readings", "windows"] {
        assert!(cluster.csv(&windows, table).iter().all(|row| row["caveats"] == "not_final"), "{table}");
    }
    let commands = cluster.csv(&windows, "commands --region 1");
    assert!(!commands.is_empty() && commands.iter().all(|command| command["region"] == "1"));
    assert!(cluster.csv(&(Window(0)..windows.end), "commands").len() > commands.len());

    for (arguments, cause) in [
        ("readings --out out.txt", "must end in .parquet or .csv"),
        ("readings --out nowhere/out.csv", "cannot write nowhere/out.csv"),
        ("readings --out bad.csv --feeder 999", "there is no feeder 999"),
        ("windows --out bad.csv --region 99", "no feeder is in region 99"),
    ] {
        let output = cluster.try_export(&windows, arguments);
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(cause), "{output:?}");
    }

    let before_the_start = windows.start.minus(9000)..windows.start.minus(6000);
    let output = cluster.try_export(&before_the_start, "readings --out bad.csv");
    assert!(String::from_utf8_lossy(&output.stderr).contains("has no record of this time"), "{output:?}");
    assert!(cluster.csv(&before_the_start, "readings --allow-missing").is_empty());

    cluster.kill_gateways(|gateway| gateway == 0);
    assert_eq!(cluster.assert_sums_match(&windows, ""), all);

    let client = Client::open(&cluster.path("cluster")).unwrap();
    let first_page = || client.reading_pages(0, windows.clone()).next()?.ok();
    let page = eventually("two copies again", || first_page().filter(|page| !page.stale));
    assert_eq!(page.readings.len() as u64, WINDOWS);

    // Every copy is lost. `up` starts the gateways again.
    cluster.kill_gateways(|_| true);
    let dir = ClusterDir::open(&cluster.path("cluster")).unwrap();
    for node in dir.spec.nodes.iter().filter(|node| node.id.role == Role::Gateway) {
        let data = dir.data_path(node.id);
        names(&data).iter().for_each(|name| std::fs::remove_file(data.join(name)).unwrap());
    }
    eventually("the loss to be named", || {
        let output = cluster.try_export(&windows, "readings --out lost.parquet");
        assert_eq!(output.status.code(), Some(2));
        String::from_utf8_lossy(&output.stderr).contains("no running gateway has").then_some(())
    });
    eventually("the API to doubt it", || first_page().filter(|page| page.stale && page.readings.is_empty()));
    assert!(names(cluster.folder.path()).iter().all(|name| ["cluster", "out.csv"].contains(&name.as_str())));
    assert!(cluster.csv(&windows, "readings --allow-missing").is_empty());
}

#[test]
fn a_feeder_that_is_enrolled_while_it_waits_has_its_row() {
    let (cluster, _) = Cluster::start();
    let client = Client::open(&cluster.path("cluster")).unwrap();
    // The export waits for the minute to end, and says so once it has its roster.
    let now = eventually("a minute with time left", || {
        Some(client.nodes().ok()?.time).filter(|now| now % 60_000 < 50_000)
    });
    let mut export = Command::new(NORDLICHT);
    export.current_dir(&cluster.folder).args(["export", "windows", "--dir", "cluster", "--step", "1min"]);
    export.args(["--from", &(now - now % 60_000).to_string(), "--out", "out.csv", "--allow-missing"]);
    let mut export = export.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(export.stderr.take().unwrap()).lines();
    assert!(said.next().unwrap().unwrap().starts_with("Waiting"));

    let feeders = client.roster_without_seats().unwrap().feeders().len();
    let rows = format!("device,feeder,region\n1000000,{feeders},0\n");
    client.post::<Enrolled>("/v1/enrolment", "text/csv", rows.as_bytes()).unwrap();
    // On a crowded machine, the minute may have ended first.
    let may_be_late = client.nodes().unwrap().time / 60_000 > now / 60_000;
    let said = Vec::from_iter(said.map(Result::unwrap));
    assert!(export.wait().unwrap().success(), "{said:?}");
    let rows = csv::Reader::from_path(cluster.path("out.csv")).unwrap().records().count();
    assert!(rows == feeders + 1 || may_be_late && rows == feeders, "{rows} rows of {feeders} feeders");
}

#[test]
fn a_hang_up_leaves_no_file_behind_and_ends_no_export_under_nohup() {
    for (wrapper, ended_by) in
        [("--default-signal", Signal::SIGHUP), ("--ignore-signal=HUP", Signal::SIGTERM)]
    {
        // It takes the connection and never answers.
        let api = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", api.local_addr().unwrap());
        let (folder, mut export) = (tempfile::tempdir().unwrap(), Command::new("env"));
        export.args([
            wrapper, NORDLICHT, "export", "readings", "--api", &url, "--from", "-1m", "--out", "out.csv",
        ]);
        let mut export = export.current_dir(&folder).env("NORDLICHT_TOKEN", "any").spawn().unwrap();
        let _connection = api.accept().unwrap();
        assert_eq!(names(folder.path()).len(), 1);
        let pid = Pid::from_raw(export.id() as i32);
        [Signal::SIGHUP, ended_by].into_iter().for_each(|signal| kill(pid, signal).unwrap());
        assert_eq!(export.wait().unwrap().signal(), Some(ended_by as i32));
        assert_eq!(names(folder.path()), [""; 0]);
    }
}

#[test]
#[ignore = "needs `pip install duckdb`"]
fn duckdb_finds_the_published_sums() {
    let manual = include_str!("../../../docs/integrate/export.md");
    let query = manual.split("```sql").nth(1).and_then(|rest| rest.split("```").next()).unwrap();
    let (cluster, windows) = Cluster::start();
    let ask = |query: &str| {
        let script = "import duckdb, sys; duckdb.sql('set enable_progress_bar = false'); print(duckdb.sql(sys.argv[1]).fetchall()[0][0])";
        let output = Command::new("python3")
            .current_dir(&cluster.folder)
            .args(["-c", script, query])
            .output()
            .unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().parse::<u64>().unwrap()
    };
    for table in ["readings", "windows", "commands"] {
        for format in ["parquet", "csv"] {
            cluster.export(&windows, &format!("{table} --out {table}.{format}"));
        }
        assert_eq!(
            ask(&format!("select count(*) from (from '{table}.csv' except all from '{table}.parquet')")),
            0
        );
    }
    assert_eq!(ask("select count(*) from 'readings.parquet'"), DEVICES * WINDOWS);
    assert_eq!(ask(query), 0);
    assert_eq!(ask(&query.replace(".parquet", ".csv")), 0);
}
