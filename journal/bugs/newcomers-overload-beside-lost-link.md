# newcomers-overload-beside-lost-link

**Open in part.** It is a cost of [restoring the bounds of steering](../restored-steering.md#cost), and a tester of those fixes noted it.

**Shows:** 333 batteries fill a feeder's limit, and 667 more start. One command counts them all, with a third of the order. If the first have just lost their link, they keep the old order for up to 2 s, and the feeder draws 161% of its limit.
The excess is the lost devices' part of the push, times the newcomers' share of the headroom.

**Fixed:** a link that was lost 0.6 s or more before. The load's readings are then old, so newcomers get only the free room. That doesn't grow in the round in which devices leave the load, since they may still push. The peak is then 103%.

**Left:** a later loss, and one of commands alone.

**Why:** all devices of a feeder get one order, and nothing yet shows who won't hear it. If the first command that counts the newcomers keeps the feeder over 90% when all hear it, the newcomers take 60%, on top of 97% when the others don't.
So either a sound feeder dips whenever many join, or this one is overloaded. `devices_that_start_or_arrive_push_only_once_there_is_room_for_them` forbids the dip, which was 13% for about a second. To choose it, leave `yielded_w` out of `first_push`.

**Tried:** that choice. The overload still lasted for 0.6 s, and the test of the dip failed. Naming the newcomers' tickets a few at a time might avoid both, but a roll's numbers are shared with every renewal of its region.

**Tests:** `they_take_no_room_from_ones_whose_readings_have_stopped`, which was seen to fail without the fix, and `known_newcomers_overload_beside_lost_link`.
