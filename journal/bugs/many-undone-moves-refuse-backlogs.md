# many-undone-moves-refuse-backlogs

**Fixed.** It is the price of the fix of [many-undone-moves-double-readings](many-undone-moves-double-readings.md), and a second reader of that fix named it as a bug.

A memo names at most 16,384 moved seats. Beyond that a gateway can't tell which devices had another seat in the undone time, so it also refuses old readings of neighbours that never moved, and were offline then.
Those readings were never acked, and the devices are told of the refusal. But they were valid, and are not saved.

**Fix:** [the roster never goes back](../roster-never-goes-back.md). No move is undone any more, so no gateway has to guess which devices had another seat.

**Test:** the case of this name, in which one device had 47 readings refused.
