"""The lease holder is paused for 8 s. An export of commands starts 3 s into that, and must wait up to 30 s.

Control: it starts after the pause. It then succeeds, for the same range.
"""

import threading
import time
from signal import SIGCONT, SIGSTOP

from harness.api import now_ms
from harness.tools import Done, attempt

from ..case import Stage, Wrong, case, need, verdict


@case
def export_of_commands_does_not_wait(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20])
    time.sleep(30)  # Until then a new aggregator calls every gap `repairing`.
    start = now_ms(cluster)
    time.sleep(2)
    holder = cluster.running[cluster.lease_holder()]
    holder.send_signal(SIGSTOP)
    threading.Timer(8, holder.send_signal, [SIGCONT]).start()

    def export() -> Done:
        return attempt(
            cluster,
            "export",
            "commands",
            "--from",
            str(start),
            "--to",
            str(start + 4000),
            "--out",
            cluster.folder / "c.csv",
        )

    time.sleep(12 if stage.control else 3)
    began, first = time.monotonic(), export()
    took = time.monotonic() - began
    time.sleep(10)
    need(export().code == 0, "the later export failed too")
    return verdict(
        not first.code, f"the export exits {first.code} after {took:.1f} s, and 10 s later 0. {first.said[:130]}"
    )
