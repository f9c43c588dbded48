# erased-flash-uses-up-stamps

Found by a tester of the clients, in 0.5.0.

**No control.** One device's saved stop reads as 2^64 - 1. The operator's program gives `arm` 6,000 times. Then come an emergency stop and `resume`.
Expected: the 19 sound devices obey again. Got: none does, after three rounds of `resume` and `arm`, though the faulty device is off. They have saved the stamp 2^64 - 1, which no order can exceed. 3 of 3 runs.

Breaks backup.md: a device "obeys again only after a later `resume` or `arm`", and threat-model.md: one device can only "lie about that device". journal/stops.md counts on "room for 5,800".

Cause: `aggregator/src/http/calls.rs` passes on the highest stamp of any one hello. `next_stamp` in `core/src/settings.rs` then leaps a century at every `arm`, even of an armed region.

**Fix:** from format 5 on, a stamp leaps at most a fixed lead past the order's time, and no longer counts from the last stamp. So leaps don't add up. `a_device_that_claims_the_highest_stamp_leaves_room_for_later_orders` had played 1,000 rounds, too few to show it, and now plays 6,000.

**Test:** the case `erased-flash-uses-up-stamps`.
