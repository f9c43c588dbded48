"""A dispatch gets what was accepted, and the megawatts that the cluster shows are true."""

import statistics
import subprocess
import time
from signal import SIGTERM

from harness import Appliance, Deployment, Fleet, Trace, wait_for

from .case import NoVerdict, Stage, Wrong, case, timed_case


def limit(cluster: Deployment, watts: int, *feeders: int) -> None:
    for feeder in feeders:
        cluster.order("feeder-limit", str(feeder), "--watts", str(watts), "--force")


def dispatch(cluster: Deployment, watts: float, region: int = 0) -> None:
    cluster.order("dispatch", str(region), "--mw", f"{watts / 1e6:.6f}", "--for-s", "600")


def usual_w(fleet: Fleet) -> float:
    """The median of what region 0 gives in the next 5 s."""
    return statistics.median(Trace(fleet.given_w, 5).values)


def short_dispatch(cluster: Deployment, fleet: Fleet) -> Wrong | None:
    """Of 90% of the reserve."""
    asked_w = 0.9 * wait_for("a reserve", lambda: cluster.get("/v1/regions/0")["reserve_up_w"])
    dispatch(cluster, asked_w)
    fleet.collect(50)
    given_w = usual_w(fleet)
    evidence = f"a dispatch of {asked_w:.0f} W was accepted, and gets {given_w:.0f} W"
    return Wrong(evidence, 1 - given_w / asked_w) if given_w < 0.8 * asked_w else None


def dip(fleet: Fleet, asked_w: int, seconds: int) -> Wrong | None:
    given = Trace(fleet.given_w, seconds)
    short_s = given.seconds_with(lambda watts: watts < 0.8 * asked_w)
    evidence = f"a dispatch of {asked_w} W fell to {min(given.values):.0f} W, and was under 80% for {short_s:.1f} s"
    return Wrong(evidence, short_s) if short_s > 2 else None


@timed_case
def reserve_counts_room_kept_for_others(stage: Stage) -> Wrong | None:
    """Of 50 batteries of 3 kW on a feeder of 20 kW, 30 are switched off."""
    cluster, fleet = stage.started([50])
    limit(cluster, 20_000, 0)
    fleet.collect(25)
    fleet.switch_off(range(20, 50))
    fleet.collect(75)
    reserve_w = wait_for("a reserve", lambda: cluster.get("/v1/regions/0")["reserve_up_w"])
    cluster.order("setpoint", "0", "--activation", "1", "--for-s", "600")
    fleet.collect(10)
    given_w = usual_w(fleet)
    evidence = f"the reserve is {reserve_w:.0f} W, and full activation gets {given_w:.0f} W"
    if given_w < 0.9 * reserve_w:
        return Wrong(evidence, 1 - given_w / reserve_w)
    cluster.order("clear-setpoint", "0")
    wait_for("the droop", lambda: abs(fleet.given_w()) < 100)
    dispatch(cluster, asked_w := 0.9 * reserve_w)
    fleet.collect(10)
    early_w = usual_w(fleet)  # The 30 may obey until their tickets end.
    time.sleep(35)
    late_w = usual_w(fleet)
    evidence = f"a dispatch of {asked_w:.0f} W gets {early_w:.0f} W, and {late_w:.0f} W once the tickets have ended"
    return Wrong(evidence) if early_w < 0.8 * asked_w * 20 / 50 or late_w < 0.8 * asked_w else None


@timed_case
def arrived_devices_stay_awaited(stage: Stage) -> Wrong | None:
    """One file moves 15 running devices to a limited feeder, and enrols 20 there that are off."""
    cluster, fleet = stage.started([5, 15])
    limit(cluster, 20_000, 0)
    fleet.collect(15)
    cluster.enrol_rows([f"{it},0,,move" for it in range(5, 20)] + [f"{it},0,0,enrol" for it in range(100, 120)])
    fleet.collect(100)
    return short_dispatch(cluster, fleet)


@timed_case
def enrolment_dips_dispatch(stage: Stage) -> Wrong | None:
    """40 devices that are off are enrolled on a limited feeder, whose 20 running ones give a dispatch of 15 kW."""
    cluster, fleet = stage.started([20])
    limit(cluster, 20_000, 0)
    fleet.collect(30)
    dispatch(cluster, 15_000)
    fleet.collect(40)
    cluster.enrol_rows(f"{it},0,0,enrol" for it in range(100, 140))
    return dip(fleet, 15_000, 12)


@timed_case
def exchanged_off_devices_cut_dispatch(stage: Stage) -> Wrong | None:
    """Two limited feeders exchange 10 devices that have never run, during a dispatch of 26 kW."""
    cluster, fleet = stage.started([10, 10])
    cluster.enrol_rows(f"{it},{it % 2},0,enrol" for it in range(100, 120))
    limit(cluster, 15_000, 0, 1)
    fleet.collect(50)
    dispatch(cluster, 26_000)
    fleet.collect(30)
    cluster.enrol_rows(f"{it},{1 - it % 2},,move" for it in range(100, 120))
    fleet.collect(75)
    given_w = usual_w(fleet)
    return Wrong(f"15 s later it gets {given_w:.0f} W", 1 - given_w / 26_000) if given_w < 21_000 else None


@timed_case
def exchanged_running_devices_cut_dispatch(stage: Stage) -> Wrong | None:
    """Two limited feeders exchange 10 running devices during a dispatch of 26 kW."""
    cluster, fleet = stage.started([20, 20])
    limit(cluster, 15_000, 0, 1)
    fleet.collect(30)
    dispatch(cluster, 26_000)
    fleet.collect(40)
    wait_for("the dispatch", lambda: 24_000 < fleet.given_w() < 28_000, 20)
    cluster.enrol_rows(f"{it},{1 - it // 20},,move" for it in range(10, 30))
    return dip(fleet, 26_000, 25)


@timed_case
def unheard_moved_devices_add_to_dispatch(stage: Stage) -> Wrong | None:
    """Eight devices that reach no gateway are moved to another region. Both regions have a dispatch of 30 kW."""
    cluster, fleet = stage.started([24, 24], regions=2)
    for region in (0, 1):
        dispatch(cluster, 30_000, region)
    fleet.collect(40)
    ports = cluster.gateway_ports()
    fleet.delay_s = lambda device, port: None if device < 8 and port in ports else 0
    time.sleep(15)
    cluster.enrol_rows(f"{it},1,,move" for it in range(8))
    given = Trace(lambda: fleet.given_w(1), 20)
    over_s = given.seconds_with(lambda watts: watts > 36_000)
    evidence = f"their new region gave up to {max(given.values):.0f} W for {over_s:.1f} s"
    return Wrong(evidence, over_s) if over_s > 2 else None


@case
def short_dispatch_has_no_mark(stage: Stage) -> Wrong | None:
    """Half of the batteries run empty under a dispatch of 80% of the reserve."""
    cluster, fleet = stage.started([20])
    dispatch(cluster, 48_000)
    fleet.collect(25)
    for id in range(10):
        fleet.appliances[id].up_w = fleet.appliances[id].charge = 0
    try:
        wait_for("the mark", lambda: cluster.get("/v1/regions/0")["dispatch_missed"], 30)
    except TimeoutError:
        return Wrong(f"a dispatch of 48 kW has got {fleet.given_w():.0f} W for 30 s, and nothing says so")
    return None


class RampingBattery(Appliance):
    """Its power changes by at most 400 W a second."""

    followed_at = 0.0

    def follow(self, order: int) -> None:
        now = time.monotonic()
        most_w, self.followed_at = 400 * (now - (self.followed_at or now)), now
        self.true_w += max(-most_w, min(most_w, self.wanted_w(order) - self.true_w))


@timed_case
def ramping_inverters(stage: Stage) -> Wrong | None:
    """Batteries that ramp can reach a dispatch of half their reserve in under 4 s. It must then stay within 3%."""
    cluster, fleet = stage.started([20, 20], appliances=[RampingBattery() for _ in range(40)])
    time.sleep(3)
    dispatch(cluster, 60_000)
    time.sleep(7)
    given_w = Trace(fleet.given_w, 38).values
    error = max(abs(watts / 60_000 - 1) for watts in given_w)
    evidence = f"from 7 s on, a dispatch of 60 kW gives {min(given_w) / 1000:.1f} to {max(given_w) / 1000:.1f} kW"
    return Wrong(evidence, error) if error > 0.03 else None


@timed_case
def baseline_counts_as_delivered(stage: Stage) -> Wrong | None:
    """Each home's own demand goes up by 2 kW, and back a second later. Nothing is asked, and no battery moves."""
    cluster, fleet = stage.started([20])
    start, strongest = fleet.collect(35)[0][-1], 0.0
    for baseline_w, seconds in (2_000, 1), (0, 8):
        for appliance in fleet.appliances.values():
            appliance.baseline_w = baseline_w
        strongest = max(strongest, *Trace(lambda: any(fleet.orders()), seconds).values)
    if strongest:
        raise NoVerdict("a device had an order")
    fleet.collect(15)
    windows = cluster.get(f"/v1/regions/windows?from={start}&to={start + 10_000}")["windows"]
    unmarked = [it for it in windows if not (it["stale"] or it["partial"] or it["headroom_partial"])]
    if not unmarked:
        return Wrong("a change of demand for 1 s has marked every window of 10 s")
    wrong_w = [abs(it["delivered_w"]) for it in unmarked if abs(it["delivered_w"] or 0) > 4_000]
    if not wrong_w:
        return None
    return Wrong(f"{len(wrong_w)} unmarked windows show up to {max(wrong_w):.0f} W delivered", len(wrong_w))


@timed_case
def rolling_restart_dips_reserve(stage: Stage) -> Wrong | None:
    """The gateways restart in turn. Every battery follows all the while, so the reserve is what it was."""
    cluster, fleet = stage.started([5] * 6)
    start = fleet.collect(25)[0][-1]
    for name in cluster.named("gateway"):
        cluster.end_nodes(SIGTERM, name)
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
        end = fleet.collect(15)[0][-1]
    fleet.collect(10)
    reserves_w = [it["reserve_up_w"] or 0 for it in cluster.pages("/v1/regions/windows?", "windows", start, end)]
    short = [watts for watts in reserves_w if watts < 0.9 * 90_000]
    if not short:
        return None
    return Wrong(f"{len(short)} windows show a reserve of down to {min(short):.0f} W, of 90,000", len(short))


@timed_case
def rolling_restart_dents_dispatch(stage: Stage) -> Wrong | None:
    """Every node restarts in turn, under a dispatch of 85% of the reserve that holds one feeder at its limit."""
    cluster, fleet = stage.started([8] * 3)
    limit(cluster, 12_000, 0)
    fleet.collect(25)
    dispatch(cluster, 50_000)
    start, given = fleet.collect(25)[0][-1], []
    for name in cluster.nodes:
        cluster.end_nodes(SIGTERM, name)
        cluster.start_nodes(name)
        given += Trace(fleet.given_w, 1).values
        cluster.wait_until_healthy()
        given += Trace(fleet.given_w, 1).values
    end = fleet.collect(5)[0][-1]
    fleet.collect(50)
    reserves_w = [it["reserve_up_w"] or 0 for it in cluster.pages("/v1/regions/windows?", "windows", start, end)]
    short = [watts for watts in reserves_w if watts < 0.95 * 59_640]
    off = [watts for watts in given if abs(watts / 50_000 - 1) > 0.05]
    evidence = f"{len(short)} windows have a reserve of down to {min(reserves_w):.0f} W of 59,640"
    evidence += f", and the fleet gave {min(given):.0f} to {max(given):.0f} W of 50,000"
    return Wrong(evidence, len(short) + len(off)) if short or off else None


class Sluggish(Appliance):
    """It closes in on its order with a time constant of 3 s."""

    moved = 0.0

    def follow(self, order: int) -> None:
        before, self.moved = self.moved, time.monotonic()
        self.true_w += (self.wanted_w(order) - self.true_w) * min((self.moved - before) / 3, 1)


@timed_case
def slow_fleet_prequalifies(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([10, 10], 2, appliances=[kind() for kind in [Appliance] * 10 + [Sluggish] * 10])

    def is_whole() -> bool:
        """A test is refused beyond the reserve, and void where the headroom of too few devices is known."""
        regions = cluster.status()["regions"]
        return all(it["headroom_coverage"] == 1 and (it["reserve_up_w"] or 0) >= 29_000 for it in regions)

    wait_for("the whole reserve", is_whole)
    test = f"{stage.binary} prequalify --dir {cluster.dir} --product FCR-N --mw 0.02 --hold-s 5 --periods 10 --out"
    runs = [
        subprocess.Popen(
            [*test.split(), id, id], cwd=stage.folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        for id in "01"
    ]
    quick, slow = (run.communicate()[0] for run in runs)
    if [run.returncode for run in runs] != [0, 1] or "Region 1 FAILS" not in slow:
        return Wrong(f"the quick fleet: {quick}The slow one: {slow}")
    [log] = stage.folder.glob("0/Region0_Fcrn_Step_*_200ms.csv")
    rows = [row.split(b",") for row in log.read_bytes().split(b"\r\n")[1:-1]]
    at_full = [row[8] for row in rows if row[3] == b"49.900"]
    return None if at_full[-2] == b"0.020" else Wrong(f"the log has {at_full} at 49.9 Hz")


@case
def next_test_replaces_dispatch(stage: Stage) -> Wrong | None:
    """A dispatch comes in the last second of the steps of `prequalify`, whose sines are still to be played."""
    cluster, _ = stage.started([10])
    test = f"{stage.binary} prequalify --dir {cluster.dir} --product FCR-N --mw 0.02 --hold-s 5 --periods 5 --out 0 0"
    run = subprocess.Popen(test.split(), cwd=stage.folder, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    until = wait_for("the steps", lambda: cluster.get("/v1/regions/0")["dispatch"])["until"]
    time.sleep(max(0, (until - cluster.get("/v1/nodes")["time"]) / 1000 - 0.7))
    dispatch(cluster, 5000)
    said = run.communicate()[1]
    left = cluster.get("/v1/regions/0")["dispatch"]
    if run.returncode != 2 or not left or left.get("test"):
        return Wrong(f"prequalify exited {run.returncode} and left the dispatch {left}: {said}")
    return None
