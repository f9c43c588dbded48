"""Each controller's secrets.toml is cut short between two lines, as by a broken copy, and the node gets SIGHUP.

upgrading.md says that a bad file changes nothing. The control reloads the whole files.
"""

import time
from signal import SIGHUP

from harness import soon
from harness.tools import run

from ..case import Stage, Wrong, case, verdict


@case
def reload_takes_cut_secrets(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([15, 15])
    for name in cluster.named("controller"):
        file = cluster.home(name) / "secrets.toml"
        if not stage.control:
            text = file.read_text()
            file.write_text(text[: text.index("[[link.accepts.elders]]")])
        checked = run(stage.binary, "config", "check", cluster.home(name) / "node.toml")[0]
        cluster.running[name].send_signal(SIGHUP)
        time.sleep(2)
    time.sleep(10)
    print(cluster.cli("status"))
    said = [line.split(None, 1)[1] for line in cluster.log_of(name).read_text().splitlines() if "reloaded" in line]
    return verdict(
        soon(lambda: fleet.commanded() == 30),
        f"{fleet.commanded()} of 30 devices are commanded 10 s later; `config check` exits {checked}, "
        f"and the node logs {said}",
    )
