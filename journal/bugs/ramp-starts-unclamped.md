# ramp-starts-unclamped

**Open.** Found by a tester of the products, in 0.5.0.

**Wrong power.** A sale cuts a dispatch of 100 kW down to 20 kW. Then order a ramp to -20 kW over 20 s.
Halfway, 0 kW are due, and the devices still give 20 kW. The whole change then comes in the last third. 3 of 3 runs.

Breaks power.md: with `--ramp-s 30` it moves "over its first 30 s". journal/products.md has the same bug, fixed for streams alone.

Cause: `Order::Dispatch` in `change_settings` clamps `earlier_w` only if the earlier order was streamed.

**Test:** `audit/cases/power/ramp_starts_unclamped.py`.
