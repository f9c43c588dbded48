"""Holds the types that nodes send or store to the record beside this file. `--record` writes that anew.

Postcard is positional, so a changed type breaks a rolling upgrade, or stored data, with no error from the compiler.
"""

import difflib
import re
import sys
from collections.abc import Iterator
from pathlib import Path

RECORD = Path(__file__).with_name("frozen.txt")
CRATES = Path(__file__).resolve().parents[2] / "crates"
SERVERS = [
    "aggregator",
    "archive",
    "controller",
    "coordinator",
    "core",
    "gateway",
    "lease",
    "raft",
    "relay",
    "state",
    "store",
    "wire",
]
SERIALISED = re.compile(
    r"^#\[[^\]]*derive\([^\]]*Serialize.*?^(?:pub\S* )?(?:struct|enum) (?:[^\n]*;|.*?^\})", re.M | re.S
)


def types() -> Iterator[str]:
    for crate in SERVERS:
        for path in (CRATES / crate / "src").rglob("*.rs"):
            # Those of the API are JSON.
            source = "" if "http" in path.parts else re.sub(r"//.*", "", path.read_text())
            for item in SERIALISED.findall(source):
                words = re.sub(r"#\[(?!serde)[^\]]*\]|\bpub\b(\([^)]*\))?", "", item).split()
                yield f"{crate}: {' '.join(words).replace(', }', ' }')}\n"


def main() -> None:
    found = sorted(types())
    if sys.argv[1:] == ["--record"]:
        RECORD.write_text("".join(found))
    elif changes := "".join(difflib.unified_diff(RECORD.read_text().splitlines(True), found, n=0)):
        sys.exit(
            f"{changes}\nA frozen type has changed. See docs/operate/upgrading.md. If that is allowed, use --record."
        )


if __name__ == "__main__":
    main()
