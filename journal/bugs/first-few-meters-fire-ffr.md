# first-few-meters-fire-ffr

**Open.** Found by a tester of the fixes to power and delivery.

**Wrong power.** A region of 60 devices has sold 90 kW of FFR. All go off, and its relays and controllers restart. Three devices return first, and read 49.5 Hz for a second.
Then the other 57 start, and always read 50 Hz. The region gives 90 kW at 50 Hz, for all of the 20 s that were watched. 2 of 2 runs, and a third that was void.

Breaks control.md: in a region of 50 meters or more, a quarter may lie in any way without starting an activation. It came with [the quorum of the counted](../quorum-of-the-counted.md).

Cause: a controller that has just started takes the three that hold tickets for the whole region, so they fire FFR. The design counts on no others obeying, but the hold outlasts that quorum.
Devices that join it can't refute it, since its commands by then answer 50 Hz.

**Test:** `audit/cases/power/first_few_meters_fire_ffr.py`.
