"""Three gateways on one core serve 400,000 devices. Ten million then send for some seconds, and fall silent.

Within three more measurements, the gateways must serve the 400,000 again. The control leaves the flood out.
It needs six cores and 5 GB of memory.
"""

import json
import os
import subprocess

from harness import Deployment

from ..case import Stage, Wrong, case_by_name, need, verdict

USUAL = 400_000


@case_by_name(cores=6)
def tenfold_devices_stall_gateway(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [0])
    first, *others = sorted(os.sched_getaffinity(0))
    for name in cluster.nodes:
        os.sched_setaffinity(0, [first] if name.startswith("gateway") else others)
        cluster.start_nodes(name)
    cluster.wait_until_healthy()
    sizes = ",".join(map(str, [USUAL, USUAL if stage.control else 10_000_000, USUAL, USUAL, USUAL]))
    load = [str(stage.binary), "load", "--dir", str(cluster.dir), "--json", "--devices", sizes]
    print(said := subprocess.run(load, stdout=subprocess.PIPE, text=True, timeout=400).stdout)
    before, _, *after = map(json.loads, said.splitlines())
    need(before["on_time"] > 0.9 and len(after) == 3, "the gateways were too slow from the start")
    best, acked = max(it["on_time"] for it in after), after[-1]["acked_per_s"]
    evidence = f"{before['on_time']:.0%} were acked within 1 s before, and at most {best:.0%} afterwards"
    return verdict(best > 0.9, f"{evidence}; in the end {acked} of {5 * USUAL} a second were acked")
