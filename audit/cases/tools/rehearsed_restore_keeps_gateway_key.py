"""The gateways have an archive key of their own. A restore is rehearsed with a key that may only get and list.

`init` gets that key by the two variables of archive.md's example. The rehearsal must then write nothing to the archive.
In the control, or if it asks for that, `init` gets it by the gateways' variables too.
"""

import os
import subprocess

from harness import wait_for, within
from harness.object_store import ObjectStore, Request
from harness.procedures import back_up, edit, first_minute, power_cut, start_restored

from ..case import Stage, Wrong, case, verdict


class Guarded(Request):
    def parse_request(self) -> bool:
        understood = super().parse_request()
        if self.command in ("PUT", "DELETE") and "Credential=reader/" in self.headers["Authorization"]:
            self.answer(403, b"<Error><Code>AccessDenied</Code></Error>")
            return False
        return understood


def use_keys(**keys: str) -> None:
    for name in [it for it in os.environ if it.startswith("NORDLICHT_ARCHIVE")]:
        del os.environ[name]
    for user, key in keys.items():
        os.environ |= {f"NORDLICHT_{user}_KEY_ID": key, f"NORDLICHT_{user}_SECRET": "made-up"}


@case
def rehearsed_restore_keeps_gateway_key(stage: Stage) -> Wrong | None:
    store, minute = ObjectStore(), first_minute()
    store.RequestHandlerClass = Guarded
    use_keys(ARCHIVE="writer", ARCHIVE_GATEWAY="uploader")
    cluster, fleet = stage.started([2, 2], drill=True, minute=minute, tables=f'[archive]\nurl = "{store.url}"\n')
    power_cut(cluster, fleet, minute + 22)
    wait_for("the archive", lambda: store.named("list-") and store.named("readings-"))
    log = back_up(cluster)

    # The same addresses stand for the rehearsal's network, and the same devices for its test devices.
    cluster.stop()
    for name in cluster.nodes:
        cluster.wipe(name)
    before = set(store.objects)
    use_keys(**dict.fromkeys(["ARCHIVE", "ARCHIVE_GATEWAY"][: 1 + stage.control], "reader"))
    try:
        edit(cluster, lambda text: text)
    except subprocess.CalledProcessError as error:
        if "NORDLICHT_ARCHIVE_GATEWAY_KEY_ID" not in error.stderr:
            raise
        use_keys(ARCHIVE="reader", ARCHIVE_GATEWAY="reader")
        edit(cluster, lambda text: text)
    start_restored(cluster, log)
    cluster.order("resume")
    fleet.collect(25)
    power_cut(cluster, fleet, minute + 44)
    within(20, lambda: set(store.objects) - before)
    written = sorted(it.rpartition("/")[2] for it in set(store.objects) - before)
    return verdict(not written, f"the rehearsal has written these to the real archive: {written}")
