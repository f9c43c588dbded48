# takeover-uncounts-new-tickets

**Found by** the trace of [split-reverts-devices](split-reverts-devices.md). After a site's cut, the successor's first command named up to 39 tickets fewer than the last holder's had.
A device that has only such tickets, as after a boot or a spell of urgent greetings, falls to its default until the next command.
That fits a tester's void drill in which 270 devices reverted for 0.1 s at a takeover, but its record is gone.

**Cause:** a ticket waits for both relays' returns, and a silent relay is waited for for 350 ms. The holder had had a later return of the relay in its own site. A standby also takes stock only every 100 to 350 ms.

**Fix:** the first command of a lease takes stock anew, and names all that each feeder's newest return covers (`Census::on_takeover`).

**Cost:** one more stocktaking in a takeover. If a relay dies within 100 ms after it, its feeders count twice for half of a ticket's life.

**Test:** `a_successor_names_all_that_the_last_holder_can_have_named`, which fails without the fix. No case shows a device that reverts for it.
