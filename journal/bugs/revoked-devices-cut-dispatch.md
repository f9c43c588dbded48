# revoked-devices-cut-dispatch

**Found by** a tester of the clients and connectors. 0.5.0 makes up for them within 8 s.

**Shown.** A region of 60 batteries gives a dispatch of 30 kW. Every second one is revoked, and stops within 3 s. The region then gives 15 kW for over 30 s, with a reserve of 90 kW.
Sold FCR-N is halved too. Both are marked as missed.

**Promise.** `docs/concepts/power.md`: a dispatch within the reserve is met. The manual allows a shortfall for dead devices, which look like mute ones. These are known to be revoked, and have been turned away.

**Cause.** A revoked device stays in the census until its ticket ends, so orders are sized as if it obeyed. Only a whole feeder's part is given to others.

**Test.** The case of this name.
