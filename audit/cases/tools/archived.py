"""Steps that the cases of rebuilds share."""

import os

from harness import Deployment, Fleet, wait_for
from harness.object_store import ObjectStore

from ..case import Stage


def start_archiving(stage: Stage, store: ObjectStore, devices: range) -> tuple[Deployment, Fleet]:
    """Four devices are enrolled, and the wall clocks are half an hour behind."""
    os.environ |= {"NORDLICHT_ARCHIVE_KEY_ID": "grid", "NORDLICHT_ARCHIVE_SECRET": "made-up"}
    table = f'[archive]\nurl = "{store.url}"\nafter_s = 0\n'
    cluster = Deployment.init(stage.binary, stage.folder, [2, 2], drill=True, tables=table)
    cluster.set_wall_clocks(-30)
    cluster.start()
    fleet = Fleet(cluster)
    fleet.switch_on(devices)
    fleet.collect(10)
    return cluster, fleet


def wait_until_archived(cluster: Deployment, store: ObjectStore) -> None:
    wait_for("the archive", lambda: store.named("readings-") and not any(cluster.dir.glob("nodes/*/data/*.sealed")))
