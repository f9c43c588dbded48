# replaced-devices-curtail-feeder

**Found by** a tester of the core. It came with the fix of [unseen-offline-load-is-forgotten](unseen-offline-load-is-forgotten.md), and 0.5.0 doesn't have it.

**Shows:** a feeder is at 90% of its limit, and one of its enrolled devices is off. One file revokes five devices and enrols five others. The feeder is then curtailed to 74%, and stays there once the old tickets have ended.
With two files it stays at 90%.

**Promise:** control.md, a feeder gets relief only for a demand beyond 97% of its limit, and then stays between 80% and 100%.

**Cause:** `Feeder::leaving` is the fall of the enrolled number, so it is 0 for a replacement. The load drops the revoked devices. When their tickets end, `Uncounted::follow_unseen`
takes them for offline devices that only relays had heard, and counts their demand for 10 minutes.

**Fix:** a controller counts the seats that have ended. For as long as a ticket can live, that many tickets may end without leaving a demand behind.

**Cost:** in those two minutes, a device can go uncounted that goes offline within 3 s of its start, before any gateway has heard it. At first it hid [more](move-hides-unseen-load.md).

**Test:** the case of this name, which was wrong without the fix.
