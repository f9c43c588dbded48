# lowered-limit-ignored-without-loads

**Found by** a tester of devices and clients. It is fixed for a holder that has had a load of the feeder, and open for one that has not.

**Showed:** a feeder's limit was halved while its loads didn't arrive. The order was confirmed, and the controller went on pushing the feeder to 186% of the new limit.

**Cause:** a limit that fell by over a tenth made controllers forget the feeder's demand, and the old bounds stood until the next load.

**Fix:** they keep the last load's demand aside. If the limit changes and no load has come for a second, the bounds follow from that. Offline devices count in it only up to the new limit.

**Test:** `a_new_limit_holds_while_no_load_comes`, and the tester's case.

**Left:** a holder that has started since the feeder's last load has only the bounds of the holder before it. It applies a new limit at the next load.
`known_lowered_limit_ignored_without_loads` shows it.

**Not tried:** having the holder share the demand too, with the counts of devices that it goes with. Bounds alone don't give the demand once they reach the full order.

**Ended** by [steering by the census and the baselines](../feed-forward.md). A holder shares the demand and not the bounds, and the census has the baselines in any case. The test is `a_lowered_limit_holds_under_a_holder_that_never_had_the_load`.
