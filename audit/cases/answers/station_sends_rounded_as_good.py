"""A station that only watches has a viewer's token. Megawatts that it sends as good must be true.

It may also refuse the token. In the control the token is an analyst's.
"""

import struct

from harness import wait_for
from harness.cluster import Cluster
from harness.station import Station

from ..case import Stage, Wrong, case, verdict
from ..market import order, region, trading

POINTS = {"power_mw": 102, "asked_mw": 105, "delivered_mw": 106}


@case
def station_sends_rounded_as_good(stage: Stage) -> Wrong | None:
    cluster, _ = trading(stage)
    order(cluster, "dispatch", 0, "--mw", 0.04, "--for-s", 300)
    wait_for("the dispatch", lambda: 38_000 < (region(cluster)["delivered_w"] or 0) < 42_000)
    token = cluster.cli("token", "--role", "analyst" if stage.control else "viewer").strip()
    # It stands in for the binary, and gives the token in place of `--dir`.
    (remote := stage.folder / "remote").write_text(
        f'#!/bin/sh\nshift 3\nNORDLICHT_TOKEN={token} exec "{cluster.binary}" iec104 --api {cluster.api} "$@"\n'
    )
    remote.chmod(0o700)
    try:
        station = Station(Cluster(remote, stage.folder), 2404)
    except TimeoutError:
        if stage.control:
            raise
        return None
    read = {name: struct.unpack("<fB", station.read(address)[:5]) for name, address in POINTS.items()}
    return verdict(
        all(abs(mw - 0.04) < 0.01 or (quality and not stage.control) for mw, quality in read.values()),
        f"while the fleet gives 0.04 MW, the values and their quality bits are {read}",
    )
