"""A viewer may read the regions' windows, and only readings need an analyst's token in an export."""

import os
import subprocess

from ..case import Stage, Wrong, case


@case
def viewer_cannot_export_windows(stage: Stage) -> Wrong | None:
    """The regions' windows and a report must be written. The control has an analyst's token."""
    cluster, _ = stage.started([20])
    token, seen = cluster.cli("token", "--role", "analyst" if stage.control else "viewer").strip(), []
    options = ["--from", "-2s", "--api", cluster.api, "--out", str(stage.folder / "out.csv")]
    for words in (["export", "windows", "--by", "region"], ["report"]):
        command, env = [str(stage.binary), *words, *options], os.environ | {"NORDLICHT_TOKEN": token}
        done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
        if done.returncode:
            seen.append(f"`{words[0]}` exits {done.returncode}: {done.stderr.strip()}")
    return Wrong("; ".join(seen)) if seen else None
