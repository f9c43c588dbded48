# opposite-event-overshoots-dispatch

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** batteries charged with 67% of their claim. A swing of the frequency early in a dispatch upwards left that at 145 to 149% for 3 s. 0.5.1 does the same.

**Cause and fix:** those of [opposite-event-unlearns-gain](opposite-event-unlearns-gain.md). The dispatch now peaks at 101%.

**Tests:** the case, and `what_devices_give_against_a_dispatch_changes_nothing_of_its_gain`.
