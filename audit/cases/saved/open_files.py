"""`export --final`, `--device` and `energy` on a cluster with a past, judged by DuckDB. The bucket is SeaweedFS."""

import json
import os
import subprocess
from pathlib import Path
from signal import SIGKILL
from typing import Any

from harness import Deployment, wait_for
from harness.tools import Done, attempt, begin

from ..case import ROOT, Stage, Wrong, case, need, verdict

DEVICES, HOURS, EACH_HOUR = 4500, 4, 30
SCENARIO = f"""seed = 67
duration_s = 1
history = {{ hours = {HOURS}, every_s = {3600 // EACH_HOUR} }}
cluster = {{ gateways = 2, aggregators = 1, controllers = 1, relays = 2, coordinators = 1 }}
fleet = {{ devices = {DEVICES}, feeders = 5, regions = 2, ids = "scattered" }}
"""
ENERGY = """select time_bucket(interval 15 minute, time) as start, device,
    round(sum(greatest(power_w, 0) * interval_ms) / 3.6e6, 9),
    round(sum(greatest(-power_w, 0) * interval_ms) / 3.6e6, 9),
    sum(interval_ms) / 1000, (900000 - sum(interval_ms)) / 1000 from 'api.parquet' group by all"""
HOUR_MS = 3_600_000


def with_a_past(stage: Stage) -> tuple[Deployment, int]:
    """Also the start of two whole hours of that past."""
    cluster = Deployment.founded(stage.binary, stage.folder, SCENARIO)
    os.chdir(stage.folder)
    cluster.start()
    cluster.wait_until_healthy()
    start = (wait_for("the catalogue", lambda: cluster.get("/v1/stock"))["first"] // HOUR_MS + 1) * HOUR_MS
    path = "/v1/regions/windows?step=1min&"
    wait_for("final", lambda: all(it["final"] for it in cluster.pages(path, "windows", start, start + 2 * HOUR_MS)))
    return cluster, start


def files(folder: str) -> dict[str, Path]:
    return {str(it.relative_to(folder)): it for it in sorted(Path(folder).rglob("*")) if it.is_file()}


def manifests(folder: str) -> list[Any]:
    return [json.loads(it.read_text()) for it in sorted(Path(folder).glob("manifests/*.json"))]


def one(query: str) -> Any:
    # Every case imports this module, and DuckDB starts threads.
    import duckdb

    return duckdb.execute(query).fetchall()[0][0]


def same(first: str, second: str) -> bool:
    both = f"(({first}) except all ({second})) union all (({second}) except all ({first}))"
    return bool(one(f"select count(*) from ({first})") > 0 == one(f"select count(*) from ({both})"))


@case
def closed_hours_are_exported_once(stage: Stage) -> Wrong | None:
    cluster, start = with_a_past(stage)
    times = "--from", start, "--to", start + 2 * HOUR_MS

    def export(*words: object) -> Done:
        return attempt(cluster, "export", *words, *times)

    # Each run is killed once it has left one more file.
    while (count := len(files("lake"))) < 8:
        run = begin(cluster, "export", "--final", "--out", "lake", *times)
        while len(files("lake")) <= count and run.poll() is None:
            pass
        run.kill()
        need(run.wait() in (0, -SIGKILL), run.communicate())
    checks = {"it goes on after crashes": export("--final", "--out", "lake").code == 0}
    written = {name: it.stat().st_mtime_ns for name, it in files("lake").items()}
    listed = {it["name"]: it["bytes"] for hour in manifests("lake") for it in hour["files"]}
    found = {name: it.stat().st_size for name, it in files("lake").items() if not name.endswith(".json")}
    checks["the manifests name every file"] = listed == found and len(found) == 2 * 3 * 3
    checks["they are whole"] = [it["whole"] for it in manifests("lake")] == [True, True]
    checks["a rerun succeeds"] = export("--final", "--out", "lake").code == 0
    checks["it changes nothing"] = written == {name: it.stat().st_mtime_ns for name, it in files("lake").items()}
    checks["a bucket gets the same"] = bucket_equals(cluster, times, files("lake"))

    need(export("readings", "--out", "api.parquet").code == 0, "the readings were not exported")
    device = one("select max(device) from 'api.parquet'")
    checks["one device is exported"] = export("--device", device, "--out", "device.parquet").code == 0
    checks["energy is exported"] = export("energy", "--out", "energy.parquet").code == 0
    Path("other").mkdir()
    Path("other/export.json").write_text('{"founded_us": 1, "start": 0, "feeders_per_folder": 1}')
    checks["another cluster's folder is refused"] = "another cluster" in export("--final", "--out", "other").said
    cluster.stop()

    readings, energy = "'lake/readings/*/*.parquet'", "'lake/energy/*/*.parquet'"
    earlier = "lag((device, time)) over (partition by filename order by file_row_number)"
    ordered = f"select (device, time) > {earlier} as rises from {readings}"
    paid = "start, device, round(drawn_wh, 9), round(fed_in_wh, 9), covered_s, gap_s"
    minutes = "select feeder, epoch_ms(window_start) // 60000"
    checks |= {
        "every reading is there": one(f"select count(*) from {readings}") == 2 * EACH_HOUR * DEVICES,
        "they are the API's": same(f"from {readings}", "from 'api.parquet'"),
        "they are sorted": one(f"select bool_and(rises) from ({ordered})"),
        "the device's are its own": same("from 'device.parquet'", f"from {readings} where device = {device}"),
        "the energy is theirs": same(f"select {paid} from {energy} where gap_cause = 'silent'", ENERGY),
        "both ways": same(f"from {energy}", "from 'energy.parquet'"),
        "the minutes are theirs": same(
            f"{minutes}, revision from 'lake/minutes/*/*.parquet' where revision > 0",
            f"{minutes}, count(*) from {readings} group by all",
        ),
    }
    page = (ROOT / "docs/integrate/open-files.md").read_text()
    for query in page.split("```sql")[1].split("```")[0].split(";")[:-1]:
        checks[query] = one(f"select count(*) from ({query.replace('900123', str(device))}\n)") > 0
    return verdict(all(checks.values()), f"untrue: {[name for name, holds in checks.items() if not holds]}")


def bucket_equals(cluster: Deployment, times: tuple[object, ...], expected: dict[str, Path]) -> bool:
    """Exports twice, and fetches the objects with curl, since DuckDB would need to download its extension for S3."""
    script = """export AWS_ACCESS_KEY_ID=$NORDLICHT_ARCHIVE_KEY_ID AWS_SECRET_ACCESS_KEY=$NORDLICHT_ARCHIVE_SECRET
        "$@" --out "$NORDLICHT_ARCHIVE_URL"
        "$@" --out "$NORDLICHT_ARCHIVE_URL" | grep "Wrote 0 hours"
        for name in $NAMES; do
            curl -sf --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 --create-dirs -o "fetched/$name" \\
                --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \\
                -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$NORDLICHT_ARCHIVE_URL/$name"
        done"""
    export = [cluster.binary, "export", "--final", "--dir", cluster.dir, *times]
    line = list(map(str, [ROOT / ".ci/with-archive", "bash", "-ec", script, "-", *export]))
    done = subprocess.run(line, env=os.environ | {"NAMES": " ".join(expected)}, check=False)
    return done.returncode == 0 and all(
        Path("fetched", it).read_bytes() == expected[it].read_bytes() for it in expected
    )


@case
def manifest_names_losses_and_no_outage(stage: Stage) -> Wrong | None:
    """An hour waits while its gateways are down. Once a period of it is lost for good, it is written and says so."""
    cluster, start = with_a_past(stage)
    final = "export", "--final", "--out", "lake", "--from", start, "--to", start + 2 * HOUR_MS
    gateways = cluster.named("gateway")
    cluster.end_nodes(SIGKILL, *gateways)
    wait_for("the gateways to count as down", lambda: not cluster.get("/v1/stock")["gateways"])
    checks = {"an outage fails": attempt(cluster, *final).code == 2, "it writes no hour": not manifests("lake")}
    forced = attempt(cluster, *("forced" if word == "lake" else word for word in final), "--allow-missing")
    causes = {it["cause"] for hour in manifests("forced") for it in hour["losses"]}
    checks["unless that is allowed"] = (forced.code, causes) == (1, {"out_of_reach"})
    doomed = [file for name in gateways for file in (cluster.home(name) / "data").glob(f"readings-{start // 200}-*")]
    need(doomed, "no file begins with the hour")
    until = int(doomed[0].name.split("-")[2]) * 200
    need(until < start + HOUR_MS, "the whole hour is in one file")
    for file in doomed:
        file.unlink()
    cluster.start_nodes(*gateways)
    wait_for("the loss", lambda: len({f for it in cluster.status()["losses"] for f in it["feeders"]}) == 5)
    checks["a loss exits 1"] = attempt(cluster, *final).code == 1
    hours, lost = manifests("lake"), (until - start) * EACH_HOUR * DEVICES // HOUR_MS
    checks["only its hour names it"] = [{it["cause"] for it in hour["losses"]} for hour in hours] == [{"lost"}, set()]
    if all(checks.values()):
        checks["it is counted"] = sum(it["readings_at_least"] for it in hours[0]["losses"]) == lost
        checks["the rest is there"] = (
            one("select count(*) from 'lake/readings/*/*.parquet'") == 2 * EACH_HOUR * DEVICES - lost
        )
        checks["each device's quarter is marked"] = same(
            "select epoch_ms(start), count(*) from 'lake/energy/*/*.parquet' where gap_cause = 'lost' group by all",
            f"select {start}, {DEVICES}",
        )
    return verdict(all(checks.values()), f"untrue: {[name for name, holds in checks.items() if not holds]}")
