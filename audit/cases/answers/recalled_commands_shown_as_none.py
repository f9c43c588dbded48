"""A region whose devices get commands and meet their dispatch must not be shown without commands, unmarked.

What aggregator 0 sends to the controllers is lost for 1.9 to 2.6 s, 54 times. The control has no fault.
"""

import contextlib
import threading
import time

from harness import Json
from harness.network import drop, heal

from ..case import Stage, Wrong, long_timed_case, need, verdict

NODE = "aggregator:0"


@long_timed_case
def recalled_commands_shown_as_none(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20] * 2)
    cluster.order("dispatch", "0", "--mw", "0.03", "--for-s", "600")
    time.sleep(8)
    answers: list[tuple[bool, Json]] = []

    def poll() -> None:
        while True:
            is_met = fleet.commanded() == 40 and abs(fleet.given_w() - 30_000) < 1500
            with contextlib.suppress(OSError):
                answers.append((is_met, cluster.get("/v1/regions/0", cluster.apis[NODE])))
            time.sleep(0.02)

    threading.Thread(target=poll, daemon=True).start()
    controllers = ", ".join(map(cluster.host, cluster.named("controller")))
    for turn in range(12 if stage.control else 54):
        if not stage.control:
            drop(f"ip saddr {cluster.host(NODE)} ip daddr {{ {controllers} }}")
        time.sleep(1.9 + turn % 8 / 10)
        if not stage.control:
            heal()
        time.sleep(1.2)
    need(all(is_met for is_met, _ in answers), "the devices did not always meet the dispatch")
    false = [it for _, it in answers if it["activation"] is None and not it["commands_stale"]]
    missed = sum(it["dispatch_missed"] for it in false)
    said = f"{len(false)} of {len(answers)} answers had no command and no mark, and {missed} said `dispatch_missed`"
    return verdict(not false, said)
