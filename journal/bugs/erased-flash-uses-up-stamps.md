# erased-flash-uses-up-stamps

**Open.** Found by a tester of the clients, in 0.5.0.

**No control.** One device's saved stop reads as 2^64 - 1. The operator's program gives `arm` 6,000 times. Then come an emergency stop and `resume`.
Expected: the 19 sound devices obey again. Got: none does, after three rounds of `resume` and `arm`, though the faulty device is off. They have saved the stamp 2^64 - 1, which no order can exceed. 3 of 3 runs.

Breaks backup.md: a device "obeys again only after a later `resume` or `arm`", and threat-model.md: one device can only "lie about that device". journal/stops.md counts on "room for 5,800".

Cause: `aggregator/src/http/calls.rs` passes on the highest stamp of any one hello. `next_stamp` in `core/src/settings.rs` then leaps a century at every `arm`, even of an armed region.

**Test:** `audit/cases/orders/erased_flash_uses_up_stamps.py`.
