"""Step 2 of `rotate devices` is not rolled, and step 3 is rolled out as `rotate` says: to gateways and relays.

That roll, or a later one of the relays, must finish the rotation. The control rolls step 2.
"""

from harness import Deployment, Fleet, within

from ..case import Stage, Wrong, case, need, verdict
from .machines import installed


@case
def skipped_announcement_wedges_roll(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [4, 4, 4])
    machines = installed(stage, cluster, wait_s=70)
    fleet = Fleet(cluster)
    fleet.switch_on(range(12))
    fleet.wait_until_steady()
    cluster.cli("rotate", "devices")
    need(machines("roll", "gateway", "relay"), "the roll of step 1 failed")
    cluster.cli("rotate", "devices")
    if stage.control:
        need(machines("roll", "relay"), "the roll of step 2 failed")
        within(60, lambda: cluster.status()["key_change"]["devices_changed"] == 12)
    cluster.cli("rotate", "devices")
    is_rolled = machines("roll", "gateway", "relay") or machines("roll", "relay", "gateway")
    acked = fleet.acked_within(5)
    return verdict(
        is_rolled,
        f"a roll has ended: {is_rolled}; {acked} of 12 devices get acks; "
        f"`cannot_spare` is {cluster.status()['cannot_spare']}",
    )
