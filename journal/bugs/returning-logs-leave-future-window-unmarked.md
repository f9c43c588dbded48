# returning-logs-leave-future-window-unmarked

**Fixed. Found by** `time_that_resumes_too_soon_costs_no_acked_reading`, with seed 11504207, when a change to the gateways shifted which acks are sent when.

**Showed:** cluster time resumes 6 s early while the two gateways with the last readings are away. About a second after their return, an aggregator showed one feeder's window empty and unmarked, though 16 readings of it had been published before the blackout.
That plan failed with 2 of 17 seeds of the network with the change, and with 1 of 41 without it.

**Cause:** while both holders are down, all windows of their tenure are marked. Once they are up, only the feeder's gap marks them, and that ends with the window of their return. But a time that has resumed too soon is still behind their last readings.
So a later window lacked its mark if it became the present one before the readings had been passed on.

**A wrong guess:** that the time had been tentative, and that the mark for that ended too soon. A trace showed that the wall clocks had been believed.

**Fix:** a gap whose holders have both been down also marks the rest of their tenure, until they have passed on what they have. The cause is `copies_away`, as before their return, so a window with every reading is not marked.

**Cost:** after such a return, the newest incomplete windows are marked for as long as the older ones already were.

**Test:** `windows_after_the_return_of_two_holders_stay_marked_until_those_have_passed_their_readings_on`. Delaying the returned gateways' messages did not bring the race about in the simulation.
