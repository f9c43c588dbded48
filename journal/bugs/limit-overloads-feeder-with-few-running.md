# limit-overloads-feeder-with-few-running

**Found by** a review of the fixes. It came with that of [limit-lost-with-offline-devices](limit-lost-with-offline-devices.md), and was never released.

**Showed:** with 50 of 250 enrolled devices running, a limit drove its feeder between -500% and 750%, or to a steady -420%.

**Cause:** the running devices were told to make up for a demand of the others that nobody drew.

**Fix:** devices that neither report nor vote count only towards the limit that their demand approaches, and with at most 97% of it. So the load that is heard stays within both limits. A limit that is lowered starts from the next load, since the demand so far rests on the old one.

**Test:** `devices_that_may_be_off_never_take_the_others_past_a_limit`.

**Cost:** if offline devices alone draw more than the limit, the rest don't feed in to make up for it. If they are really off, the feeder can be held at no load at all.
