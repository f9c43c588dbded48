"""A concentrator can't reach the gateways for 30 s, so its 600 devices send their readings direct.

Each tries the concentrator every 20 s. A minute after it is mended, readings must be bundled again.
In the control the cut lasts 5 s, which is too short for a bypass.
"""

import json

from ..case import Stage, Wrong, case, verdict

SCENARIO = """
seed = 1
duration_s = 110
cluster = { gateways = 3, aggregators = 2, controllers = 2, relays = 2, coordinators = 3 }
fleet = { devices = 600, feeders = 1, regions = 1, links = "fibre" }
fault = [{ at = %d.0, until = 35.0, do = "cut", node = "concentrator:all", from = ["gateway"] }]
"""


@case
def bypass_never_returns(stage: Stage) -> Wrong | None:
    rows = list(map(json.loads, (stage.drill(SCENARIO % (30 if stage.control else 5)) / "logs/gateways.jsonl").open()))

    def count(counter: str, from_s: int, to_s: int) -> int:
        def by(second: int) -> int:
            known = (it for it in rows if it["t_s"] <= second and counter in it["counters"])
            return sum({it["node"]: it["counters"][counter] for it in known}.values())

        return by(to_s) - by(from_s)

    before, after = (
        count("gateway_readings_accepted", *span) / count("device_datagrams_received", *span)
        for span in [(0, 4), (100, 109)]
    )
    shed, answered = (count(it, 36, 109) for it in ("gateway_shed_joins", "gateway_routes_sent"))
    evidence = f"65 s after the cut, a datagram has {after:.1f} readings, against {before:.1f} before"
    return verdict(after > before / 2, f"{evidence}; {shed} joins were shed, and {answered} answered")
