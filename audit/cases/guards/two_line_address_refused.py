"""`enrol` must take a CSV whose own column has an address on two lines, with a comma. The control has one line."""

from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def two_line_address_refused(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20])
    address = "Storgata 1, flat 2" + (" " if stage.control else "\n") + "0155 Oslo"
    (file := stage.folder / "devices.csv").write_text(f'device,feeder,address\n900,0,"{address}"\n901,0,Kirkeveien 2\n')
    code, said = attempt(cluster, "enrol", file)
    return verdict(code == 0 and "2 enrolled" in said, f"exit {code}: {said}")
