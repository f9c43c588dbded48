# ramp-starts-unclamped

Found by a tester of the products, in 0.5.0.

**Wrong power.** A sale cuts a dispatch of 100 kW down to 20 kW. Then order a ramp to -20 kW over 20 s.
Halfway, 0 kW are due, and the devices still give 20 kW. The whole change then comes in the last third. 3 of 3 runs.

Breaks power.md: with `--ramp-s 30` it moves "over its first 30 s". journal/products.md has the same bug, fixed for streams alone.

Cause: `Order::Dispatch` in `change_settings` clamps `earlier_w` only if the earlier order was streamed.

**Test:** `audit/cases/power/ramp_starts_unclamped.py`.

**Fix:** from format 5 on, the coordinators clamp the start of every ramp, to the room that the earlier order had. The same mistake was in the fall after a dispatch's end, which began from the unclamped power.
So the controller now cuts both ends of a ramp, and not the line between them: `a_ramp_that_a_sale_has_cut_down_takes_all_its_time_both_ways`.

The controller's cut alone would have needed no new rule of the log. But where the sale ends within the ramp, the power would have jumped to the unclamped line.
