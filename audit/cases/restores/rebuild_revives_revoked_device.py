"""A rebuild that lacks a confirmed revocation must say that enrolments may be undone, as a restore does.

The object store is down for some seconds, a device is revoked, and then every disk is lost.
In the control the store stays up, so the archive has the revocation.
"""

import time

from harness import within
from harness.object_store import ObjectStore, Request
from harness.procedures import power_cut

from ..case import Stage, Wrong, case, verdict
from ..tools.archived import start_archiving, wait_until_archived
from .steps import doubts_enrolments, is_revoked, remarks, revoke

REVOKED = 3


class Outage(Request):
    is_on = False

    def parse_request(self) -> bool:
        understood = super().parse_request()
        if Outage.is_on:
            self.answer(503, b"<Error><Code>ServiceUnavailable</Code></Error>")
        return understood and not Outage.is_on


@case
def rebuild_revives_revoked_device(stage: Stage) -> Wrong | None:
    store = ObjectStore()
    store.RequestHandlerClass = Outage
    cluster, fleet = start_archiving(stage, store, range(4))
    power_cut(cluster, fleet, 0)
    wait_until_archived(cluster, store)
    Outage.is_on = not stage.control
    revoke(cluster, fleet, REVOKED)
    time.sleep(3)
    cluster.stop()
    Outage.is_on = False
    for name in cluster.nodes:
        cluster.wipe(name, unasked=True)
    cluster.cli("rebuild")
    cluster.start()
    fleet.collect(10)
    is_right = within(20, lambda: doubts_enrolments(cluster) or is_revoked(cluster, REVOKED))
    return verdict(is_right, f"the revocation holds: {is_revoked(cluster, REVOKED)}; {remarks(cluster)}")
