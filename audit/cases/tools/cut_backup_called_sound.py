"""A backup is cut short at the end of each of its records.

`nordlicht backup FILE` must not call one sound that lacks orders. The control cuts one byte further on, within the next
record.
"""

import re
import time

from harness.procedures import back_up
from harness.tools import run

from ..case import Stage, Wrong, case, need, verdict


@case
def cut_backup_called_sound(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([15, 15])
    cluster.enrol([900_000, 900_001], 0, 0)
    cluster.order("feeder-limit", "0", "--watts", "10000", "--force")
    cluster.order("disarm", "0")
    time.sleep(1)
    whole, cut, ends = back_up(cluster), stage.folder / "cut.log", [0]
    while (end := ends[-1] + 12 + int.from_bytes(whole[ends[-1] :][:4], "little")) < len(whole):
        ends.append(end)

    def check(length: int) -> str | None:
        cut.write_bytes(whole[:length])
        code, said = run(stage.binary, "backup", cut)
        return None if code else re.findall(r"map version.*", said)[0]

    true = check(len(whole))
    need(true, "the whole backup is refused")
    passed = [(end, said) for end in ends if (said := check(end + stage.control)) not in (None, true)]
    return verdict(
        not passed,
        f"{len(passed)} of {len(ends)} cut copies lack orders and are called sound: {passed[:1]}; "
        f"the whole has {len(whole)} bytes and {true}",
    )
