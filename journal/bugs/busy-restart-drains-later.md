# busy-restart-drains-later

**Open.** Found by the bound that keeps [worst-day-collapses](worst-day-collapses.md) from getting worse.

**Shows:** in the simulation's seed 1, a rolling restart of six gateways at 70% load drains in 22.4 s. It took 19.2 s before the fixes to retries, credits and placement, and the bound is 22.

**Cause:** no single change was found. That entry has seven tries. Undoing the rule on credits makes this seed pass, but two of five then never drain, so the rule stays.

**Test:** `known_busy_restart_drains_later`.
