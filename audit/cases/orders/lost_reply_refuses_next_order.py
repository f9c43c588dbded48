"""Two setpoints of one sender have the same `Given-At`, and the cluster can't tell which was decided later.

In one world, the first reply was lost and the second request is newer. In the other, the second request is older, and
was held up whole. In both, the second must get 412 and move nothing. A sender that adds 1 to the date of its newer
setpoint, as docs/integrate/api.md says, must get that setpoint in both. The control plays only that sender.
"""

import time

from harness import wait_for
from harness.api import call, now_ms

from ..case import Stage, Wrong, case, need, verdict
from ..market import trading

OLDER_W, NEWER_W = 50_000, -50_000


@case
def lost_reply_refuses_next_order(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)

    def play(world: str, added_ms: int) -> tuple[int, bool]:
        """Returns the second request's status, and whether the devices then follow the newer setpoint."""
        given = now_ms(cluster)
        requests = [(OLDER_W, given), (NEWER_W, given + added_ms)]
        first, second = requests if world == "lost" else reversed(requests)

        def send(watts: int, date: int) -> int:
            headers = {"Given-At": str(date), "Idempotency-Key": f"{world} {added_ms} {watts}"}
            return call(cluster, "/v1/regions/0/stream", {"mw": watts / 1e6}, headers)[0]

        need(send(*first) == 200, "the first setpoint was refused")
        wait_for("the first setpoint", lambda: abs(fleet.given_w() - first[0]) < 5000)
        status = send(*second)
        if status == 200:
            wait_for("the second setpoint", lambda: abs(fleet.given_w() - second[0]) < 5000)
        else:
            # A reversal would show within this time.
            time.sleep(1)
        return status, wait_for("power", fleet.given_w, 10) < 0

    expected = {("lost", 1): (200, True), ("held", 1): (412, True)}
    if not stage.control:
        expected |= {("lost", 0): (412, False), ("held", 0): (412, True)}
    seen = {worlds: play(*worlds) for worlds in expected}
    return verdict(seen == expected, f"by world and added ms, the status and whether the newer is given: {seen}")
