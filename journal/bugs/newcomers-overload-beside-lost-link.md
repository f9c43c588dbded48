# newcomers-overload-beside-lost-link

**Fixed.** It was a cost of [restoring the bounds of steering](../restored-steering.md#cost), and a tester of those fixes noted it.

**Showed:** 333 batteries fill a feeder's limit, and 667 more start. One command counts them all, with a third of the order. If the first have just lost their link, they keep the old order for up to 2 s, and the feeder draws 161% of its limit.
The excess is the lost devices' part of the push, times the newcomers' share of the headroom.

**First fix:** a link that was lost 0.6 s or more before. The load's readings are then old, so newcomers get only the free room. That doesn't grow in the round in which devices leave the load, since they may still push. The peak is then 103%.

**That left** a later loss, and one of commands alone.

**Why:** all devices of a feeder get one order, and nothing yet shows who won't hear it. If the first command that counts the newcomers keeps the feeder over 90% when all hear it, the newcomers take 60%, on top of 97% when the others don't.
So either a sound feeder dips whenever many join, or this one is overloaded. `devices_that_start_or_arrive_push_only_once_there_is_room_for_them` forbade the dip, which was 13% for about a second.

**Tried:** that choice. The overload still lasted for 0.6 s, and the test of the dip failed. Naming the newcomers' tickets a few at a time might avoid both, but a roll's numbers are shared with every renewal of its region.

**Fix:** the dip is chosen, in `steering/newcomers.rs`. Three things had been missing from the earlier trial:

- A load keeps the last power of devices that have just fallen silent, for a command's hold and a round. They had left the load while they still pushed.
- The free room ends at 98.5% of the limit, since loads lag.
- Unheard devices take room too, and may keep their old push for its hold. With only the first two, 200 newcomers beside 800 unheard devices that lose their links reached 116%.

**Price:** a feeder that is pushed to its limit dips to 11% for 0.75 s if two thirds join, and to 73% for 0.26 s if 3% do. If its earlier devices are unheard, it dips to 4% or 62%, for up to 2.9 s.
The first version let a few watts of drift in the claims end the push on a feeder without free room. Newcomers now get a thousandth of the limit in any case.

**Tests:** `newcomers_overload_no_feeder_whether_or_not_the_others_have_just_lost_their_links` plays both worlds. One of its runs was overloaded for 1.93 s before. `they_take_no_room_from_ones_whose_readings_have_stopped` has the earlier losses.
