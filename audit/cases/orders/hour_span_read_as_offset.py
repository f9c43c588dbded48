"""A schedule names an hour as markets do, by its start and its end."""

import csv
import subprocess
from datetime import UTC, datetime, timedelta

from ..case import Stage, Wrong, case


@case
def hour_span_read_as_offset(stage: Stage) -> Wrong | None:
    """The row must be refused, or start at 08:00. The control names only the start."""
    cluster, _ = stage.started([20])
    day, file, seen = datetime.now(UTC).date() + timedelta(2), stage.folder / "sold.csv", []
    for hours in ["08:00"] if stage.control else ["08-09", "0800-0900"]:
        file.write_text(f"region,product,from,mw\n0,fcr_n,{day} {hours},0.01\n")
        try:
            cluster.cli("schedule", "load", str(file), "--zone", "UTC")
        except subprocess.CalledProcessError as error:
            if stage.control or "line 2" not in error.stderr:
                raise
            continue
        (row,) = csv.DictReader(cluster.cli("schedule", "show").splitlines())
        if not row["from"].startswith(f"{day}T08:00"):
            seen.append(f"{day} {hours} is booked from {row['from']} to {row['until']}")
        cluster.order("schedule", "clear", "0")
    return Wrong("; ".join(seen)) if seen else None
