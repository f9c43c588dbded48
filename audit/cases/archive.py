"""The archive works with the quirks of real object stores."""

import os
import shutil

from harness import Deployment, wait_for
from harness.object_store import ObjectStore

from .case import ROOT, Stage, Wrong, case


def with_old_readings(stage: Stage, store: ObjectStore) -> Deployment:
    """A started cluster whose only readings are a release's fixture. They are sealed and archived at once."""
    for user in ("ARCHIVE", "ARCHIVE_GATEWAY"):
        os.environ |= {f"NORDLICHT_{user}_KEY_ID": user, f"NORDLICHT_{user}_SECRET": "made-up"}
    table = f'[archive]\nurl = "{store.url}"\nafter_s = 0\n'
    cluster = Deployment.init(stage.binary, stage.folder, [100] * 12, regions=2, drill=True, tables=table)
    for home in map(cluster.home, cluster.named("gateway") + cluster.named("aggregator")):
        shutil.copytree(ROOT / "crates/nordlicht/tests/releases/0.2.1" / home.name, home / "data", dirs_exist_ok=True)
    cluster.start()
    return cluster


@case
def endless_listing(stage: Stage) -> Wrong | None:
    """The store ends a listing with an empty token. The listing must end there."""
    store = ObjectStore(end_of_listing="<NextContinuationToken/>")
    with_old_readings(stage, store)
    wait_for("a manifest", lambda: store.named("manifest-") or store.listings > 200)
    return Wrong("the aggregators have asked for over 200 pages of a listing") if store.listings > 200 else None
