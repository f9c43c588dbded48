# stop-hides-overload

**Fixed. Found by** a tester who used 0.5.1 as a new user would.

**Showed:** a feeder is overloaded by 20%, and relieved. After `emergency-stop` it drew 4.4 to 4.8 MW against a limit of 3.95 for 35 s. `LIMITED` vanished, and no alert named the overload.
`docs/operate/products.md` said, right after naming the stop, that feeder limits always apply.

**Cause:** the only mark came from the limits in commands. A stopped or disarmed region has none, and a region without a controller has no commands.

**Fix:** aggregators [mark a feeder by its load](../feeders-at-risk.md), and `FeederAtRisk` fires. The manual says that a stop ends relief. Relief under a stop was not considered: a stop must hold.

**Tests:** `an_overload_is_marked_with_or_without_a_controller`, and on real processes under a stop, `a_viewer_gets_no_stored_energy_no_limited_feeder_and_no_exact_shortfall`. 0.5.1 has no such field.
