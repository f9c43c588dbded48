"""An archive that is out of reach, or lacks an object."""

import shutil
import time
from pathlib import Path

from ..cluster import Stuck
from ..operating import Operator
from .blackouts import blackout
from .restores import back_up_log, put_back


def local_files(o: Operator) -> list[Path]:
    return [file for node in o.c.nodes("gateway") for file in o.c.home(node).glob("data/readings-*.sealed")]


def seal_without_store(o: Operator) -> None:
    """Have readings sealed while the archive is out of reach, and then let them leave the gateways"""
    assert (store := o.c.archive)
    mend = o.c.cut(["archive"], o.c.members)
    blackout(o, leap_s=1300)
    o.c.wait("sealed files", lambda: local_files(o))
    time.sleep(15)
    mend()
    o.c.wait("no gateway has a sealed file", lambda: not local_files(o), 180)
    kinds = {Path(path).name.split("-")[0] for path in store.objects()}
    o.c.fact("archive", kinds >= {"readings", "roster", "manifest"}, f"files have left, and the archive has {kinds}")


def rebuild(o: Operator, name: str) -> tuple[bool, str]:
    """Whether `rebuild` succeeds in a folder of its own, and what it says."""
    shutil.copytree(o.c.dir / "admin", (directory := o.c.folder / name) / "admin")
    o.c.cli("init", str(o.c.folder / "cluster.toml"), directory=directory)
    try:
        return True, o.c.cli("rebuild", directory=directory)
    except Stuck as stuck:
        return False, str(stuck)


def rebuild_without_object(o: Operator) -> None:
    """During a power cut, rebuild from the whole archive, and from one that lacks its largest file"""
    assert (store := o.c.archive)
    with o.blackout():
        succeeded, said = rebuild(o, "rebuilt-whole")
        o.c.fact("archive", succeeded, f"of the whole archive, `rebuild` said: {said}")
        path = max((size, path) for path, size in store.objects().items() if path.endswith(".sealed"))[1]
        kept = store.ask("GET", path)
        store.ask("DELETE", path)
        succeeded, said = rebuild(o, "rebuilt-short")
        store.ask("PUT", path, kept)
        named = not succeeded and Path(path).name in said
        o.c.fact("archive", named, f"without {path}, `rebuild` said: {said}")


def archive_and_restore(o: Operator) -> None:
    """Back up `raft.log`, have readings sealed while the archive is out of reach and then archived, and restore"""
    backup = back_up_log(o)
    seal_without_store(o)
    put_back(o, backup, *o.c.nodes())
