"""A region has only four batteries behind pymodbus, whose meters refresh once a second.

They must follow a dispatch, a setpoint and a feeder's limit, and `status --wait` must pass. Sold FCR must count as
missed. Once their meters stand still, the commands must end. The control leaves that out.
"""

from agent.inverter import Inverter
from agent.plant import Plant
from harness import within
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from ..dispatch import dispatch, limit
from ..market import sell
from .home import Alone


@case
def slow_region_gets_no_controller(stage: Stage) -> Wrong | None:
    plants = [Plant(2000) for _ in range(4)]
    inverters = [Inverter(plant, port, [701, 702, 704, 713]) for port, plant in enumerate(plants, 5020)]
    home = Alone(stage, [f'sunspec.address = "127.0.0.1:{it.port}"' for it in inverters], delay_ms=400)
    cluster = home.cluster

    def draws(least_w: int, most_w: int) -> bool:
        return within(30, lambda: least_w <= sum(plant.power_w for plant in plants) <= most_w)

    if not home.offers("up", 24_000, 60):
        return Wrong(f"the reserve is {home.reserve('up')} W: {cluster.cli('status')}")
    code, said = attempt(cluster, "status", "--wait", 90)
    if code or "NO FREQUENCY RESPONSE" not in said:
        return Wrong(f"`status --wait` ends with {code}: {said}")
    dispatch(cluster, 12_000)
    if not draws(-4600, -3400):
        return Wrong(f"a dispatch of 12 kW leaves {plants}")
    cluster.order("clear-dispatch", "0")
    home.activate(-0.5)
    if not draws(11_800, 12_200):
        return Wrong(f"a setpoint of -0.5 leaves {plants}")
    limit(cluster, 6000, 0)
    if not draws(4800, 6000):
        return Wrong(f"a limit of 6 kW leaves {plants}")

    cluster.order("clear-setpoint", "0")
    sell(cluster, "fcr_d_up", 0.001)

    def is_missed() -> bool:
        sold = home.region()["schedule"]
        return bool(sold and sold["missed"] and sold["next_shortfall"] and sold["next_shortfall"]["up_w"] == 1000)

    if not within(30, is_missed):
        return Wrong(f"without a frequency, its schedule is {home.region()['schedule']}")
    if stage.control:
        return None
    for plant in plants:
        plant.refresh_s = 1e9
    has_ended = within(30, lambda: home.region()["activation"] is None)
    return verdict(has_ended and draws(8000, 8000), f"without readings, it has {home.region()} and {plants}")
