"""An accepted enrolment must not stop the acks of other feeders for good.

A new feeder gets 6.6 million silent devices, of its allowed 16.7 million, and every second one is revoked. Then one
gateway restarts. In the control as many are revoked, but in one run of seats.
"""

import time
from collections.abc import Iterable
from signal import SIGTERM

from harness import Deployment, within

from ..case import Stage, Wrong, case_by_name, verdict

SEATS = 6_600_000


def enrol(cluster: Deployment, header: str, rows: Iterable[str]) -> str:
    with (file := cluster.folder / "rows.csv").open("w") as out:
        out.write(header + "\n")
        out.writelines(rows)
    said = cluster.cli("enrol", "--force", str(file))
    file.unlink()
    return " ".join(said.split())


@case_by_name(cores=4)
def large_table_stops_acks(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4] * 6, 2)
    ids = range(300_000_000, 300_000_000 + 7 * SEATS, 7)
    enrol(cluster, "device,feeder,region", (f"{it},6,0\n" for it in ids))
    revoked = ids[: SEATS // 2] if stage.control else ids[::2]
    said = enrol(cluster, "device,action", (f"{it},revoke\n" for it in revoked))
    time.sleep(10)
    cluster.end_nodes(SIGTERM, "gateway:0")
    cluster.start_nodes("gateway:0")
    time.sleep(20)
    acked = fleet.acked_within(30)
    cluster.enrol_rows(["100,1,1,enrol"])
    fleet.switch_on([100])
    is_served = within(20, lambda: fleet.saved[100])
    return verdict(
        acked == 24 and is_served,
        f"from 20 to 50 s after the restart, {acked} of 24 devices on other feeders got an ack; "
        f"a new device was acked: {is_served}; the revocation said: {said}",
    )
