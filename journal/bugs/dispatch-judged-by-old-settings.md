# dispatch-judged-by-old-settings

**Found by** a tester of devices and clients.

**Showed:** right after an order at one aggregator, a dispatch at another got a lasting 409 after a `resume`, or 200 during a stop. Right after a new feeder limit, one of three times the new reserve was accepted.

**Cause:** only the aggregator checks these, and it went by the view and the window that it had.

**Fix:** it first waits until the coordinators have confirmed its map as of the request's arrival. After a change of limits it also waits for a window that began later (`aggregator/src/http/dispatch.rs`).

**Tests:** `a_dispatch_is_judged_by_the_order_that_another_aggregator_has_just_taken`, and the tester's cases.

**Cost:** a dispatch takes about 200 ms longer.

**Left:** without that confirmation within a second, it goes by what it has. A dispatch that is accepted during a stop is suspended like any other.
