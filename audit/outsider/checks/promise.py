"""What a check is made of, and the parts that several share."""

from typing import NamedTuple


class Promise(NamedTuple):
    name: str
    text: str
    broken: str  # Each row has a time `t`, by which the fault that was being played is named.
    doctors: list[str]
    needs: str = "select 1"  # Without a row of this, the plan has not tried the promise.


def one(table: str, where: str = "true") -> str:
    """Picks a single row for a doctor."""
    return f"rowid = (select quantile_disc(rowid, 0.3) from {table} where {where})"


def fact(name: str, text: str) -> Promise:
    """A promise that the plan checks as it goes."""
    found = f"select t, text from facts where name = '{name}'"
    return Promise(
        name, text, f"{found} and not holds", [f"update facts set holds = false where name = '{name}'"], found
    )


VALUES = "device, ms, interval_ms, mhz, state, watts"
WINDOW = "t, node, via, kind, id, window_start, window_end - window_start as span, stale, final, revision"
CAUSE = f"{WINDOW}, stale_cause"
LAST = "via = 'last' and node != 'export' and devices > 0 and not stale and id % 4 != 3"
SOME_WINDOW = one("served", LAST)
SOME_FINAL = one("served", f"{LAST} and final")
IN_ORDER = "exists (from orders o where o.region = c.region and c.t between o.asked and o.lift_done + 500000)"
OUTAGE = "exists (from outages o where {0} between o.t0 - 3000000 and o.t1)"
QUIET = "select 1 from answers having avg(noisy::int) <= 0.15"
IN_DISPATCH = "exists (from dispatches d where d.region = c.region and c.t between d.asked and d.lifted + 500000)"
