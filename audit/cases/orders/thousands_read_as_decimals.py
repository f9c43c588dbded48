"""An English spreadsheet saves megawatts with a separator of thousands."""

import subprocess
from datetime import UTC, datetime, timedelta

from ..case import Stage, Wrong, case


@case
def thousands_read_as_decimals(stage: Stage) -> Wrong | None:
    """Below `950.5`, `"1,200"` must be refused, or be 1200. It needs force only because this fleet is small."""
    cluster, _ = stage.started([20])
    day, file = datetime.now(UTC).date() + timedelta(2), stage.folder / "sold.csv"
    large = "1200" if stage.control else '"1,200"'
    file.write_text(f"region,product,from,mw\n0,fcr_d_up,{day} 08:00,950.5\n0,fcr_d_up,{day} 08:15,{large}\n")
    try:
        cluster.cli("schedule", "load", str(file), "--zone", "UTC", "--force")
    except subprocess.CalledProcessError as error:
        if stage.control or "line 3" not in error.stderr:
            raise
        return None
    booked = [it["mw"] for it in cluster.get("/v1/schedule")["commitments"]]
    return None if booked == [950.5, 1200] else Wrong(f"950.5 and {large} MW are booked as {booked}")
