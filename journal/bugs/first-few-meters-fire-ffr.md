# first-few-meters-fire-ffr

Found by a tester of the fixes to power and delivery.

**Wrong power.** A region of 60 devices has sold 90 kW of FFR. All go off, and its relays and controllers restart. Three devices return first, and read 49.5 Hz for a second.
Then the other 57 start, and always read 50 Hz. The region gives 90 kW at 50 Hz, for all of the 20 s that were watched. 2 of 2 runs, and a third that was void.

Breaks control.md: in a region of 50 meters or more, a quarter may lie in any way without starting an activation. It came with [the quorum of the counted](../quorum-of-the-counted.md).

Cause: a controller that has just started takes the three that hold tickets for the whole region, so they fire FFR. The design counts on no others obeying, but the hold outlasts that quorum.
Devices that join it can't refute it, since its commands by then answer 50 Hz.

**Fix:** a hold ends once the devices that were counted at its firing would be too few for the quorum. It fires again if the new quorum finds the frequency below the trigger.

**Cost:** if the few were right, and the frequency has recovered when the others start, the rest of that hold is not given.

**Tests:** `ffr_that_too_few_of_those_now_counted_have_fired_must_fire_again`, and `audit/cases/power/first_few_meters_fire_ffr.py`.
