# opposite-event-unlearns-gain

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** batteries gave 70% upwards, and a dispatch of 20 kW had been corrected for that. After 6 s at 50.15 Hz it got 14 kW, still 40 s later. 0.5.1 does the same.

**Cause:** the gain was measured in whichever direction the whole order had. The swing showed a gain of 1, and an old dispatch's gain only ever returns towards 1.

**Fix:** the gain is measured only while the order has the dispatch's direction. It gets 19.7 kW after the swing.

**Not built:** a gain for each direction. Nothing would use the second, since the frequency response is not corrected, and standbys of 0.6.0 read only one.

**Tests:** the case, and `what_devices_give_against_a_dispatch_changes_nothing_of_its_gain`.
