"""A region has only OCPP chargers: one of three phases, one of one, one that is slow and meters every 7 s, and one that
refuses profiles.

The first three must be the reserve, and follow a dispatch and a full setpoint with few profiles, none under 6 A.
Windows and exports must show no frequency. A stop must end the limits, and so must the chargers themselves once the
agent is killed. The control leaves the kill out.
"""

import itertools
import time

from harness import within
from harness.tools import export

from ..case import Stage, Wrong, case, timed_case, verdict
from ..dispatch import dispatch
from .charger import CAR_A, VOLTS, Charger
from .site import Site

RESERVE_W = 7 * (CAR_A - 6) * VOLTS


def play(stage: Stage, profile_s: int | None, outlasts_s: float) -> Wrong | None:
    steered = [Charger("three"), Charger("one", car_phases=1), Charger("slow", fixed_meter_s=7, save_s=2)]
    chargers = [*steered, Charger("refusing", refuses=True)]
    for charger in chargers:
        charger.profile_s = profile_s
    home = Site(stage, chargers)

    def draw(amps: float, give_or_take: float = 0, seconds: float = 40) -> bool:
        return within(seconds, lambda: all(abs(it.amps - amps) <= give_or_take for it in steered))

    if not home.offers("up", RESERVE_W, 60) or home.reserve("down"):
        return Wrong(f"the reserve is {home.reserve('up')} W up, and {home.reserve('down')} down: {home.log()}")
    began_ms = int(time.time()) * 1000
    dispatch(home.cluster, RESERVE_W / 2)
    if not draw(11, 0.6):
        return Wrong(f"a dispatch of half the reserve leaves {chargers}")
    home.activate(1)
    if not draw(6):
        return Wrong(f"a full setpoint leaves {chargers}")

    code, said, rows = export(home.cluster, "readings", began_ms, began_ms + 3000)
    windows = home.cluster.pages("/v1/regions/windows?ids=0&", "windows", began_ms, began_ms + 3000)
    shown = {it["frequency_mhz"] for it in rows} | {it[key] for it in windows for key in ("frequency_hz", "median_hz")}
    if code or shown != {"", None}:
        return Wrong(f"the frequencies are {shown}, and the export has said {said}")

    home.cluster.order("emergency-stop")
    if not within(20, lambda: all(not it.profiles for it in steered)):
        return Wrong(f"a stop leaves {chargers}")
    home.cluster.order("resume")
    home.activate(1)
    if not draw(6):
        return Wrong(f"a setpoint after the stop leaves {chargers}")
    if not stage.control:
        home.agent.kill()
        if not within(outlasts_s, lambda: not any(it.is_limited for it in steered)):
            return Wrong(f"{outlasts_s} s after the agent's death, they are {chargers}")

    apart_s = min(later[0] - it[0] for charger in steered for it, later in itertools.pairwise(charger.limits))
    least_a = min(charger.least_a for charger in steered)
    has_said = "it refuses a charging profile" in home.log()
    return verdict(apart_s >= 3 and least_a >= 6 and has_said, f"profiles are {apart_s} s apart: {chargers}")


@case
def chargers_take_a_dispatch(stage: Stage) -> Wrong | None:
    return play(stage, None, 32)


@timed_case
def chargers_take_short_profiles(stage: Stage) -> Wrong | None:
    return play(stage, 10, 11)
