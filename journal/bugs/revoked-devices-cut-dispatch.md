# revoked-devices-cut-dispatch

**Found by** a tester of the clients and connectors. 0.5.0 makes up for them within 8 s.

**Shown.** A region of 60 batteries gives a dispatch of 30 kW. Every second one is revoked, and stops within 3 s. The region then gives 15 kW for over 30 s, with a reserve of 90 kW.
Sold FCR-N is halved too. Both are marked as missed.

**Promise.** `docs/concepts/power.md`: a dispatch within the reserve is met. The manual allows a shortfall for dead devices, which look like mute ones. These are known to be revoked, and have been turned away.

**Cause.** A revoked device stays in the census until its ticket ends, so orders are sized as if it obeyed. Only a whole feeder's part is given to others.

**Fix.** A revoked device leaves the census once its hello says that a command has passed it over. That is its second, about 3 s after it has stopped.

**Wrong guess.** Its refusal alone is no proof. Firmware of 0.5.0 keeps its tickets while a gateway that has missed the revocation goes on acking.

**Tests.** The case of this name, which was seen to fail without the fix, and `a_revoked_device_counts_until_it_says_that_commands_pass_it_over`.
