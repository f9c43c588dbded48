# ramped-dispatch-never-gauged

**Found by** a tester of devices and clients. The ratchet was found by seed 2001703 of the deterministic simulation.

**Showed:** with half of the devices sending no headroom, a dispatch with `--ramp-s 30` gave 50% or 234% for as long as it lasted. Without a ramp, strong
devices left it 22% over. In the seed, a small feeder far from its limit was held between orders of 641 and 918.

**Cause:** the gauge looked back only 1.6 s, in which a ramp moves too little. A step was forgotten after that time even if the gain had not caught up with it.
Gateways counted devices without a report as obeying, whatever their readings said. And under a limit only higher gains are believed, so noise ratcheted the gain up.

**Fix:** the gauge looks back up to two minutes, and asks of a slow move a size that grows with the root of its time. It keeps a move until the gain has caught up,
and then drops it, so that later changes of demand don't count. A report that lacks a device no longer ends a measurement. A surprise must stand out of the feeder's measured noise. Gateways count the devices that have
neither a report nor a command.

**Tests:** `they_are_measured_in_a_ramp_too_and_however_strong_they_are`, `a_later_change_of_their_demand_does_not_pass_for_their_response`,
`the_noise_of_a_small_limited_feeder_does_not_ratchet_the_gain_up`.

**Cost:** up to 15 kB in each controller for a feeder with such devices, and four more counts in each feeder's window of power.

**Not possible:** a move that is smaller than the demand's own wandering can't be measured without baselines. The guess then stands, and the dispatch is `UNCONFIRMED`.
Probing with larger steps would itself break the order.
