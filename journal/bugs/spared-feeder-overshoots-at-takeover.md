# spared-feeder-overshoots-at-takeover

**Found by** a tester of the core, in 0.5.1. Its case passes on 0.5.0.

**Showed:** six of a feeder's 20 batteries were off or mute, so the region's other 30 gave its dispatch. The controller crashed, and its successor gave 146% for 1.3 s.
The same happened when the region returned to its home.

**Promise:** a dispatch stays under 140%, and makes no step at a takeover.

**Cause,** from reading: only `Steering::order` in `controller/src/steering/mod.rs` sets `cap`, so a standby doesn't know that the feeder is spared. Its `delivery` expects that feeder's part too, and it measures a gain of 30 in 44.
The command log agrees: the offset went from 0.200 to 0.293.

**Wrong guess:** that the mute devices held an older command.

**Fix:** holder and standbys alike hold delivery against the limits of the last command.

**Test:** the case `spared-feeder-overshoots-at-takeover`, and `a_takeover_beside_a_spared_feeder_makes_no_step`.
