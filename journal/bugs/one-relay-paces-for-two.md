# one-relay-paces-for-two

**Found by** random scenario 9145.

**Showed:** 12,000 direct devices lagged a swing by 104 ms once their other relay was dead.

**Cause:** a relay spread a change as if its partner sent half of the first copies, so a pass took 48 ms.

**Fix:** each command tells a relay whether a partner has not answered the controller for 70 ms. It then sends all copies in 24 ms.

**Test:** `a_relay_without_its_partner_sends_all_copies_in_the_time_of_the_first_ones`. The scenario was not timed again, and the controller's side has no test.

**Cost:** a byte in each command to a relay. With over 6,000 listeners, a lone relay sends up to twice as fast, which its link must bear.
