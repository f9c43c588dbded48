# report-times-from-minute-means

Found by a tester of the clients and connectors.

**Shows:** devices answer a setpoint of 15 s with a dead time of 4 s. `report --from -3h` gives response times of 0.0 s for both 50% and 90%, and calls the event complete. `report --from -3m` gives the true ones.

**Breaks** `docs/concepts/power.md`: response times "run from when 50% or 90% of its peak was first asked to when that much was first delivered".

**Cause:** a report of over 150 minutes has windows of a minute. `reaches` (`crates/export/src/report/events.rs`) draws straight lines between their means, and the result is printed to a hundredth of a second.
A delay within a minute doesn't change its mean.

**Wrong guess:** the first case had its event in the cluster's first whole minute, and passed. Most likely the event's start counted as unseen, so that it had no times.

**Test:** `audit/cases/answers/report_times_from_minute_means.py`.

**Fix:** a time is no finer than its windows. Those of 1 s give whole seconds, and those of a minute none, which the page says.
Fetching 200 ms windows for the timing would not do: one event of the minutes' means can be dozens of those windows, in both directions.
