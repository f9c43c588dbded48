# viewer-reads-demand-from-commands

Found by a tester of the clients and connectors.

**Shows:** a feeder has one home, and a setpoint holds it at its limit. The home's demand is 3,150 W and then 1,870 W. After the setpoint has ended, a viewer asks for `/v1/commands`.
The feeder's bounds in `limits`, with its limit and the battery's rating, give both figures within 100 W, and their times.

**Breaks** `docs/operate/operating.md`: "Exact sums can reveal a household, so a viewer gets power rounded to 100 kW".

**Cause:** `commands` (`crates/aggregator/src/http/windows.rs`) never asks for the caller's `Sight`. Hiding the same bounds in a region's present state would leave this way open.

**Test:** `audit/cases/answers/viewer_reads_demand_from_commands.py`.

**Fix.** That of [viewer-reads-demand-from-bounds](viewer-reads-demand-from-bounds.md) covers the command log too.
