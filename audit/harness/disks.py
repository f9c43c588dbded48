"""Faults of a node's disk. They are for a test that has a mount namespace of its own."""

import contextlib
import subprocess
from pathlib import Path

from .deployment import Deployment

AUDIT = Path(__file__).resolve().parents[1]


class Disk:
    """A small file system for a node's data. Make it before the node starts."""

    def __init__(self, cluster: Deployment, name: str, leaves_copy: bool = False) -> None:
        self.home, self.environment = cluster.home(name), cluster.environments[name]
        self.path = self.home / "data"
        self.path.mkdir(exist_ok=True)
        files = {file: file.read_bytes() for file in self.path.iterdir()}
        for file in () if leaves_copy else files:
            file.unlink()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "data", self.path], check=True)
        for file, content in files.items():
            file.write_bytes(content)

    def fill(self, room: int = 0) -> None:
        """Something else takes all but so many bytes."""
        (self.path / "other").mkdir(exist_ok=True)
        with (self.path / "other/filler").open("ab", buffering=0) as file:
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(1 << 20))
            file.truncate(max(0, file.tell() - room))

    def unmount(self) -> None:
        """Leaves the empty mount point, as at a boot."""
        (self.home / "aside").mkdir(exist_ok=True)
        subprocess.run(["mount", "--move", self.path, self.home / "aside"], check=True)

    def mount(self) -> None:
        subprocess.run(["mount", "--move", self.home / "aside", self.path], check=True)

    def spoil(self, files: list[Path]) -> None:
        """From the node's next start on, reads of these files' first sectors fail."""
        (marks := self.home / "bad").mkdir()
        for file in files:
            (marks / f"{file.stat().st_dev}-{file.stat().st_ino}").touch()
        self.preload("harness/bad_sectors.c", f'-DMARKS="{marks}"')

    def allow_hanging(self) -> None:
        """From the node's next start on."""
        (self.home / "ailment").write_bytes(b"\0")
        self.environment |= {"OUTSIDER_DATA": str(self.path), "OUTSIDER_AILMENT": str(self.home / "ailment")}
        self.preload("outsider/machine.c", "-ldl")

    def hang(self) -> None:
        """No fsync returns any more."""
        with (self.home / "ailment").open("r+b") as file:
            file.write(b"\1")

    def preload(self, source: str, option: str) -> None:
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.home / "disk.so", AUDIT / source, option], check=True)
        self.environment["LD_PRELOAD"] = str(self.home / "disk.so")


def blocks_of(segment: bytes) -> list[bytes]:
    blocks = []
    while length := int.from_bytes(segment[8:12], "little"):
        blocks.append(segment[:length])
        segment = segment[length:]
    return blocks


def damage_blocks(cluster: Deployment, *places: float) -> None:
    """Flips a bit of the same blocks in every log. Each place is a share of the way through the longest."""
    logs = {it: bytearray(it.read_bytes()) for it in cluster.dir.glob("nodes/gateway-*/data/readings-*.seg")}
    blocks = blocks_of(bytes(max(logs.values(), key=len)))
    for segment, content in logs.items():
        for block in (blocks[int(len(blocks) * place)] for place in places):
            if (at := content.find(block)) >= 0:
                content[at + len(block) // 2] ^= 1
                segment.write_bytes(content)
