# Changed test: how bad a rolling restart at 70% may be

`known_worst_day_collapses` is expected to fail, and first checks that it has got no worse. For six gateways at 70%, seed 1 had to be live within 12 s and drained within 22. It took 22.4 s.

One seed can't tell a worsening there. It took 19.2 s before the changes to retries, credits and placement, 12.4 s with them, and 22.4 s once later changes had joined.
[Seeds 1 to 5](../bugs/worst-day-collapses.md) take 12.0 to 22.4 s. Three changes that made seed 1 pass made the five no better, and one of them left a backlog at the end.

The row now plays those five seeds. Their median must be live within 9 s and drained within 19, and is at 7.4 and 15.6. The right behaviour is demanded of all five.
That is stricter for the usual run, and **looser for seed 1 alone**, whose 22.4 s now pass. The other rows are unchanged.

**A second reader** holds that this alone is not as strict. So seed 1 keeps its 12 and 22 s in a test of its own, which is [a known issue](../bugs/busy-restart-drains-later.md).
