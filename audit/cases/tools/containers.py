"""A whole cluster from the image's files, as the Kubernetes objects describe it, and its dashboard."""

import json
import os
import re
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from datetime import date, timedelta
from signal import SIGCONT, SIGSTOP, SIGTERM

from harness import Deployment, Fleet, wait_for, within
from harness.cluster import Json
from harness.container import Container, Image
from harness.procedures import edit
from harness.tools import attempt

from ..case import ROOT, Stage, Wrong, case, need, verdict

USER = 65532
EDGES = """[[tunnel]]\nname = "a"\npublic = "127.0.9.1:8443"
[[concentrator]]\nname = "a"\nlisten = "127.0.9.2:7300"\nfeeders = [0]\nservers = ["127.0.0.0/8"]\n"""
PROMETHEUS = "127.0.0.1:9090"


@case
def cluster_runs_in_containers(stage: Stage) -> Wrong | None:
    """The image has no time zones, the secrets can't be changed, and at last no thread can be started."""
    cluster = Deployment.init(stage.binary, stage.folder, [20], tables=EDGES)
    # This case has mounts of its own.
    (hosts := stage.folder / "hosts").write_text(f"{cluster.host('coordinator:1')} south.grid.test\n")
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    named = cluster.host("coordinator:1") + ":", "south.grid.test:"
    edit(cluster, lambda text: 'data_root = "/var/lib/nordlicht"\n' + text.replace(*named))

    subprocess.run([ROOT / "deploy/image", stage.binary, stage.folder / "image.tar"], check=True)
    image = Image(stage.folder / "image.tar", stage.folder / "root")
    objects = json.loads(subprocess.check_output([sys.executable, ROOT / "deploy/kubernetes", cluster.dir, "image"]))
    # Every case imports this module, and that package is slow to load.
    from kubernetes_validate import validate  # type: ignore[import-untyped]

    for it in objects["items"]:
        validate(it, "1.35", strict=True)
    running = start_pods(stage, image, objects["items"])
    fleet = Fleet(cluster)
    fleet.switch_on(range(19))
    fleet.wait_until_steady()
    running |= start_clients(stage, cluster, image)
    checks = {"all are healthy": within(60, lambda: all(it.check() == 200 for it in running.values()))}

    day = date.today() + timedelta(days=2)
    (sold := stage.folder / "sold.csv").write_text(f"region,product,from,until,mw\n0,FCR-N,{day} 00:00,24:00,0.01\n")
    checks["a schedule loads"] = attempt(cluster, "schedule", "load", sold, "--zone", "Europe/Oslo").code == 0
    empty = empty_queries(stage, cluster)
    checks[f"the dashboard has data for {empty}"] = not empty

    # A thread that is idle for 10 s would have ended.
    time.sleep(11)
    subprocess.run(
        ["prlimit", f"--pid={running['aggregator-0'].pid()}", "--nproc=1"], user=USER, group=USER, check=True
    )
    for path in ("/v1/status", "/v1/regions/windows?from=-5s", "/v1/placement"):
        checks[f"{path} needs no new thread"] = within(10, lambda: cluster.get(path))  # noqa: B023

    checks["none has ended"] = all(it.process.poll() is None for it in running.values())
    for it in filter(lambda it: it.process.poll() is None, running.values()):
        os.kill(it.pid(), SIGTERM)
    within(30, lambda: all(it.process.poll() is not None for it in running.values()))
    checks |= {f"{name} ends on SIGTERM": it.process.poll() is not None for name, it in running.items()}
    return verdict(all(checks.values()), f"untrue: {[name for name, holds in checks.items() if not holds]}")


@case
def pinned_pods_are_evicted(stage: Stage) -> Wrong | None:
    """The objects and the image must have the fields that the manuals of Kubernetes and containerd ask for."""
    cluster = Deployment.init(stage.binary, stage.folder, [1])
    edit(cluster, lambda text: 'data_root = "/var/lib/nordlicht"\n' + text)
    objects = json.loads(subprocess.check_output([sys.executable, ROOT / "deploy/kubernetes", cluster.dir, "image"]))
    pod = objects["items"][1]["spec"]["template"]["spec"]
    borne = {it["key"].rpartition("/")[2] for it in pod.get("tolerations", []) if "tolerationSeconds" not in it}
    subprocess.run([ROOT / "deploy/image", stage.binary, stage.folder / "image.tar"], check=True)
    index = json.loads(subprocess.check_output(["tar", "-xOf", stage.folder / "image.tar", "index.json"]))
    checks = {
        "it outlasts a split": borne >= {"not-ready", "unreachable"},
        "it outlasts a filling disk": "disk-pressure" in borne and pod["priorityClassName"] == "system-node-critical",
        "it sees a late disk": pod["containers"][0]["volumeMounts"][1].get("mountPropagation") == "HostToContainer",
        "it resolves a Service": pod.get("dnsPolicy") == "ClusterFirstWithHostNet",
        "containerd knows its name": "io.containerd.image.name" in index["manifests"][0]["annotations"],
    }
    return verdict(all(checks.values()), f"untrue: {[name for name, holds in checks.items() if not holds]}")


def start_pods(stage: Stage, image: Image, objects: list[Json]) -> dict[str, Container]:
    """On a machine that is prepared as the manual says."""
    secrets = {it["metadata"]["name"]: it for it in objects if it["kind"] == "Secret"}
    running, machine = {}, stage.folder / "machine"
    for workload in filter(lambda it: it["kind"] == "StatefulSet", objects):
        name = workload["metadata"]["name"].removeprefix("nordlicht-")
        (data := machine / "var/lib/nordlicht" / name).mkdir(0o700, parents=True)
        os.chown(data, USER, USER)
        if name.startswith("coordinator"):
            (data / "form-cluster").touch()
        running[name] = Container.of_pod(image, workload["spec"]["template"]["spec"], secrets, machine)
    return running


def start_clients(stage: Stage, cluster: Deployment, image: Image) -> dict[str, Container]:
    """The station, and an agent whose inverter is off."""
    (home := stage.folder / "home").mkdir()
    (home / "keys.json").write_text(cluster.cli("device-keys", "19"))
    subprocess.run(["cp", "-r", cluster.dir, home / "grid"], check=True)
    subprocess.run(["chown", "-R", f"{USER}:{USER}", home], check=True)
    lines = {
        "agent": ["--sunspec", "127.0.0.1:5020", "--keys", "/home/keys.json", "--health", "127.0.0.1:9600"],
        "iec104": ["--dir", "/home/grid", "--health", "127.0.0.1:9601"],
    }
    mounts = {"/home": (home, True)}
    return {name: Container(image, [name, *line], mounts, stage.folder / f"{name}.log") for name, line in lines.items()}


def empty_queries(stage: Stage, cluster: Deployment) -> list[str]:
    """Those of the dashboard that give no series, when Prometheus scrapes both aggregators with a viewer's token."""
    job = {
        "job_name": "nordlicht",
        "scrape_interval": "2s",
        "authorization": {"credentials": cluster.cli("token", "--role", "viewer").strip()},
        "static_configs": [{"targets": [url.removeprefix("http://") for url in cluster.apis.values()]}],
    }
    (stage.folder / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    line = ["prometheus", "--config.file=prometheus.yml", f"--web.listen-address={PROMETHEUS}", "--log.level=warn"]
    server = subprocess.Popen([*line, "--storage.tsdb.path=prometheus"], cwd=stage.folder)
    dashboard = json.loads((ROOT / "deploy/grafana.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    queries += re.findall(r"label_values\((\w+),", json.dumps(dashboard["templating"]))

    def series(query: str) -> list[Json]:
        text = urllib.parse.quote(query.replace("$region", ".*").replace("$__rate_interval", "1m"))
        with cluster.http.open(f"http://{PROMETHEUS}/api/v1/query?query={text}", timeout=10) as reply:
            return list(json.load(reply)["data"]["result"])

    wait_for("a scrape", lambda: series("up == 1"))
    within(60, lambda: all(map(series, queries)))
    empty = [query for query in queries if not series(query)]
    server.kill()
    return empty


@case
def stuck_process_fails_its_check(stage: Stage) -> Wrong | None:
    """A gateway hangs on a config that is a pipe, and then serves. Its check must say both."""
    cluster = Deployment.init(stage.binary, stage.folder, [1])
    os.mkfifo(pipe := cluster.home("gateway:0") / "pipe.toml")
    subprocess.Popen([stage.binary, "gateway", "--config", pipe, "--health", "127.0.0.1:9700"])

    def check() -> int | None:
        return cluster.post("/healthz", {}, "http://127.0.0.1:9700")

    before = wait_for("an answer", check)
    pipe.write_text(pipe.with_name("node.toml").read_text())
    return verdict(before == 503 and within(60, lambda: check() == 200), f"it answers {before}, and then {check()}")


@case
def metrics_outlast_their_scrape(stage: Stage) -> Wrong | None:
    """Both owners of a region hang. A third aggregator must give what it has before the scraper gives up."""
    cluster, _ = stage.started([5], sites={"aggregator": [0, 1, 2]})
    owners = [f"aggregator:{it}" for it in cluster.get("/v1/regions/0")["aggregators"]]
    need(len(others := set(cluster.apis) - set(owners)) == 1, f"the owners are {owners}")
    headers = {"Authorization": f"Bearer {cluster.token}", "X-Prometheus-Scrape-Timeout-Seconds": "0.2"}
    request = urllib.request.Request(cluster.apis[others.pop()] + "/metrics", headers=headers)

    def gives_up_on_the_region() -> bool:
        """Not if it has found the owners silent before the request came, so this may take several tries."""
        time.sleep(1)
        for name in owners:
            cluster.running[name].send_signal(SIGSTOP)
        try:
            with cluster.http.open(request, timeout=20) as reply:
                text = reply.read().decode()
        finally:
            for name in owners:
                cluster.running[name].send_signal(SIGCONT)
        return "nordlicht_node_up" in text and "nordlicht_region_epoch" not in text

    return verdict(any(gives_up_on_the_region() for _ in range(10)), "ten scrapes of 0.2 s all waited for the region")
