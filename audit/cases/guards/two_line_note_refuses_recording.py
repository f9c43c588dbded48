"""A frequency recording with a quoted note on two lines must be read. The control has the note on one line."""

from harness.tools import run

from ..case import Stage, Wrong, case, verdict

SCENARIO = """seed = 1
duration_s = 12
cluster = { gateways = 2, aggregators = 1, controllers = 1, relays = 1, coordinators = 1 }
fleet = { devices = 100, feeders = 2, regions = 1 }
grid = [{ at = 1.0, file = "recording.csv" }]
"""
HOSTS = '[[host]]\nname = "a"\naddress = "127.0.0.1"\nsimulator = true\nnodes = ["all"]\n'


@case
def two_line_note_refuses_recording(stage: Stage) -> Wrong | None:
    rows = [f"2026-02-03 10:00:{second:02},{49.9 + second / 100:.3f}," for second in range(12)]
    rows[3] += '"unit tripped' + (" " if stage.control else "\n") + 'see the log"'
    (stage.folder / "recording.csv").write_text("\n".join(["time,frequency,note", *rows]))
    (drill := stage.folder / "drill.toml").write_text(SCENARIO)
    (hosts := stage.folder / "hosts.toml").write_text(HOSTS)
    code, said = run(stage.binary, "prepare", drill, "--hosts", hosts, "--out", stage.folder / "prepared")
    return verdict(code == 0, f"exit {code}: {said}")
