"""A dispatch of 30 kW is well within its feeder's limit. One of three relays loses its TCP, and its UDP still passes.
Or it hears no other node, and is still heard.

The dispatch must stay met, as it does in the control, where that relay loses its UDP to the other nodes too.
"""

from harness import Trace, wait_for
from harness.network import cut, drop

from ..case import Stage, Wrong, timed_case, verdict

ASKED_W = 30_000


def dispatch_beside_a_cut_relay(stage: Stage, is_one_way: bool, watch_s: int) -> Wrong | None:
    cluster, fleet = stage.started([20], sites={"relay": (0, 1, 2)})
    cluster.order("feeder-limit", "0", "--watts", "36000")
    cluster.order("dispatch", "0", "--mw", str(ASKED_W / 1e6), "--for-s", "600")
    fleet.collect(25)
    wait_for("the dispatch", lambda: fleet.given_w() > 0.95 * ASKED_W)
    relay = f"relay:{cluster.get('/v1/placement')['feeders'][0]['relays'][0]}"
    others = set(cluster.nodes) - {relay}
    if is_one_way and not stage.control:
        drop(*(f"ip saddr {cluster.host(it)} ip daddr {cluster.host(relay)}" for it in others))
    else:
        cut(cluster, [relay], others, "" if stage.control else "ip protocol tcp")
    given = Trace(fleet.given_w, watch_s)
    short_s = given.seconds_with(lambda watts: watts < 0.95 * ASKED_W)
    return verdict(
        short_s < 1,
        f"the dispatch was short for {short_s:.1f} of {watch_s} s, down to {min(given.values) / ASKED_W:.0%}",
    )


@timed_case
def relay_without_tcp_halves_feeder(stage: Stage) -> Wrong | None:
    return dispatch_beside_a_cut_relay(stage, is_one_way=False, watch_s=35)


@timed_case
def deaf_relay_halves_feeder(stage: Stage) -> Wrong | None:
    return dispatch_beside_a_cut_relay(stage, is_one_way=True, watch_s=15)
