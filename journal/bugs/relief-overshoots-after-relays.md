# relief-overshoots-after-relays

**Open. Found by** [an outside check](../checks-of-0.6-power.md#relief-overshot-once), once in about 70 restarts of both relays, on a machine with a load of over 100.

**Showed:** a feeder was relieved from -200% of its limit. Both relays were killed for 1 s, and the devices reverted. As commands came back, the feeder drew 120% of its limit for 0.13 s. Nothing says whether 0.5.1 can do the same.

**Likely cause, by reading:** `Feeder::relief` stops at the other limit for the devices that the newest load doesn't refute. A late load still shows most devices without a command after the region's outage has stopped excusing that.
So relief is sized for the few, and all of them obey.

**To try:** bound relief by `may_obey`, which counts a device out only once its refusal has lasted. That would slow the relief of a feeder whose devices really refuse, by up to 1.6 s.

**Test:** none.
