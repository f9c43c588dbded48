# dispatch-short-after-early-takeover

**Found by** the outside check.

**Showed:** after a takeover 1.3 s into a dispatch, the region was still 16% short 6 s after the order. The model gave 36% short at 2 s after such a takeover. The outside check's run is a race, and passed when it was repeated.

**Cause:** when a holder first shared what it had learned, its standby replaced its own account of the past orders with the holder's present state. It then held reports against orders that had not been given yet, and learned a wrong trust.

**Fix:** only a controller that has known the orders for under a second does that. Any other takes only the slow classes' state, which older orders have left.

**Test:** `a_standby_keeps_the_orders_that_it_knows_when_the_holder_first_shares_its_own`. The old code's miss was seen in the same scenario.

**Failed:** shifting the whole account by what it lacks. A controller that has just started knows only part of each move, and 3% of random regions then failed.
