# mostly-offline-feeder-stays-overloaded

**Open,** and marked. It is a cost of [allowing for silent devices](../silent-devices.md).

**Shows:** a feeder's demand is twice its limit, and 85% of its devices go offline. The rest could hold it, but it stays overloaded until the silent ones' tickets end.

**No controller can do better.** The rest need an order of 46%. If the silent devices have lost only their uplinks, they obey that too, and the feeder feeds in nearly five times its limit.
The servers get the same messages in both runs, and no command can tell a live device's ticket from a silent one's. So one of the two is overloaded, and the product doesn't choose the overload that it would cause itself.

If the offline devices alone draw over twice the limit, it lasts for the ten minutes in which they count. They may be off, and the relief would then pass the other limit.

**A second look** found one gap in that argument. A later command can tell them apart, if it names only tickets from after the silence, or follows a lapse, after which devices must greet again.
Either sends healthy devices to their defaults first, the first in the whole region, which promise 5 forbids. It would shorten the overload from 6.3 s to about 3, on paper. It was not built.

**Tried:** relief that keeps within the other limit only for the devices that are seen to obey. It ended this overload, and took a feeder with half of its devices mute to 115%.

**Mark:** in both worlds the feeder is [published](../feeders-at-risk.md) with a range that has its true load, and as at risk while that passes the limit.

**Test:** `a_mostly_silent_feeder_gets_no_relief_that_would_pass_the_other_limit_and_is_marked` plays both worlds. `known_mostly_offline_feeder_stays_overloaded` demands the 2 s.
