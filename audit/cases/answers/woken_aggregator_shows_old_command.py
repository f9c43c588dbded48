"""All controllers die while an aggregator is paused. It wakes to their last commands, which have waited for it."""

import signal
import time

from harness.api import call

from ..case import Stage, Wrong, need, timed_case, verdict


@timed_case
def woken_aggregator_shows_old_command(stage: Stage) -> Wrong | None:
    """6 s after the last command, the dispatch must be missed, or the commands stale. The control has no pause."""
    cluster, fleet = stage.settled([20])
    cluster.order("dispatch", "0", "--mw", "0.03", "--for-s", "600")
    time.sleep(3)
    aggregator = cluster.running["aggregator:0"]
    if not stage.control:
        aggregator.send_signal(signal.SIGSTOP)
    time.sleep(1)
    cluster.end_nodes(signal.SIGKILL, *cluster.named("controller"))
    time.sleep(6)
    need(not fleet.commanded(), "devices still hold a command")
    aggregator.send_signal(signal.SIGCONT)
    answers, until = [], time.monotonic() + 4
    while time.monotonic() < until:
        status, reply, _ = call(cluster, "/v1/regions/0")
        answers += [reply] * (status == 200)
        time.sleep(0.1)
    need(answers, "it gave no answer")
    wrong = [it for it in answers if not it["commands_stale"] and not it["dispatch_missed"]]
    shown = {(it["activation"], it["dispatch_unconfirmed"]) for it in wrong}
    return verdict(
        not wrong,
        f"{len(wrong)} of {len(answers)} answers had neither mark, with activation and `dispatch_unconfirmed`: {shown}",
    )
