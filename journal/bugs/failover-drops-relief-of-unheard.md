# failover-drops-relief-of-unheard

**Found by** a tester of the core. It is probably a regression: 0.5.0 was right in three runs of three.

**Shows:** 12 devices want a steady 36 kW, and are relieved to a limit of 24 kW. Three of them obey, but reach no gateway. When a gateway dies or returns, the feeder draws 26.2 kW. Where that was timed, it lasted for 0.14 s.

**Promise:** a relieved feeder stays between 80% and 100% of its limit, and the allowance for unheard devices "outlasts the feeder's gateway" (`docs/internals/control.md`).

**Cause,** by reading: the relief lacks just one device's demand. A new owner's load is `is_known` once it has 11 of the 12, and `strangers_w` in `controller/src/steering/turnout.rs` should add the last.
It subtracts `silent + unacked_seats` from the unheard ones. The same three devices are in both, so no stranger is left.

**Fix:** it subtracts the larger of the two.

**Tests:** `silent_devices_that_say_so_do_not_pass_for_one_that_a_new_gateway_has_yet_to_hear`, which was seen to fail without the fix, and the case `failover-drops-relief-of-unheard`. It is a race, which showed in three runs of three, and in 5 of their 18 failovers.
With the fix, it showed in none of 12 failovers on two cores. One void run on a crowded core had a peak of 27.5 kW, which was not traced.
