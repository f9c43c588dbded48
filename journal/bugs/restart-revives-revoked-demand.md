# restart-revives-revoked-demand

**Found by** a tester of the core. It is what is left of [replaced-devices-curtail-feeder](replaced-devices-curtail-feeder.md).

**Shows:** a feeder is at 90% of its limit, and one of its enrolled devices is off. Five others are switched off, revoked and replaced. The controllers restart in turn before the old tickets have ended.
The feeder is then curtailed to 74%.

**Promise:** control.md, a feeder gets relief only for a demand beyond 97% of its limit, and another controller "goes on without a step".

**Cause:** `Feeder::configure` counts no seat of a controller's first roster as departed. So the old tickets pass for those of offline devices that only relays had heard.
Before the fix of [unseen-load-erased-by-another](unseen-load-erased-by-another.md), the new devices erased that demand.

**Fix:** all ended seats of a first roster count as departed. That hides no device which has [said that it lacks acks](move-hides-unseen-load.md).

**Test:** the case of this name, which the tester saw fail without the fix.
