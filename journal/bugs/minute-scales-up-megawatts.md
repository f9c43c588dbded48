# minute-scales-up-megawatts

Found by a tester of the clients and connectors.

**Shows:** devices give 30 kW, and all servers stop in order 4.5 s before a minute ends. They are back 6 s later. The minute has a `delivered_w` of 29,623 W, where its own readings show 28,383 W, and its 200 ms windows 27,253 W.
It is not `stale`, `partial` or `headroom_partial`. In a run with FCR-D, `export products --allow-missing` billed the whole minute: 0.500 kWh asked and delivered, beside 0.479 kWh asked of the only product.

**Breaks** `docs/integrate/api.md`: a window of 1 min "adds up its 200 ms windows". `docs/concepts/power.md`: "Asked and delivered power are not scaled up for silent devices, and are null where they are unknown".

**Cause:** `Balance::mean_of` (`crates/aggregator/src/window/balance.rs`) divides by the windows that have a balance, and not by those of the step. Nobody makes one for the time in which the servers were off.
`crates/export/src/products.rs` and the report's events multiply that mean by the whole minute.

**Test:** `audit/cases/answers/minute_scales_up_megawatts.py`.

**Fix:** the means divide by all windows of the step. The stored sums were right, so old minutes are mended too. `a_minute_adds_up_the_windows_that_have_megawatts_and_is_not_scaled_up_for_the_others` shows it.

Making such a minute null was the other way. Then one window would have taken a quarter of an hour from the settlement, where a tenth of the devices may be silent without that. `headroom_coverage` counts both alike.
