"""The archive's access key is replaced. `init` fails halfway, on a file that it can't write, and is repeated.

Together the runs must name every file that has to be handed out. In the control, the first run doesn't fail.
"""

import os

from harness import Deployment
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def init_forgets_changed_files(stage: Stage) -> Wrong | None:
    os.environ |= {"NORDLICHT_ARCHIVE_KEY_ID": "old", "NORDLICHT_ARCHIVE_SECRET": "made-up"}
    cluster = Deployment.init(stage.binary, stage.folder, [1], tables='[archive]\nurl = "http://127.0.0.1:9000/grid"\n')
    before = {it: it.read_text() for it in cluster.dir.glob("nodes/*/*.toml")}
    os.environ["NORDLICHT_ARCHIVE_KEY_ID"] = "new"
    said = ""
    if not stage.control:
        (obstacle := cluster.home("aggregator:0") / "secrets.new").mkdir()
        said = attempt(cluster, "init", stage.folder / "cluster.toml")[1]
        obstacle.rmdir()
    said += cluster.cli("init", str(stage.folder / "cluster.toml"))
    changed = [it for it, text in before.items() if it.read_text() != text]
    unnamed = sorted(it.parent.name for it in changed if f"Changed {it}" not in said)
    return verdict(not unnamed, f"{len(changed)} files have changed, and `init` has not named those of {unnamed}")
