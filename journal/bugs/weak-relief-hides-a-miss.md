# weak-relief-hides-a-miss

Found by a tester of the fixes to power and delivery.

**Wrong answer.** 30 batteries give 80% of what they claim, and one of their two feeders is relieved. A dispatch of -15 kW [adds only -12 kW](relief-hides-gain.md).
Every device is heard, but the dispatch is only `UNCONFIRMED`, and `dispatch_missed` stays false. 4 of 4 runs.

Breaks power.md: a dispatch that is over 5% off for most of 5 s is marked as missed. It was so marked before the fix of [relief-counts-as-missed](relief-counts-as-missed.md).

Cause: that of [weak-relief-counts-as-missed](weak-relief-counts-as-missed.md). Here the overstated relief cancels the shortfall.
A wrong guess was that an exact cancellation would show as confirmed. The 5% that is allowed for the relief kept it unconfirmed.

**Fix:** that of the same bug. Since the relief is now measured, only 1% of it is allowed for, so a large one hides no miss either.

**Tests:** `audit/cases/answers/weak_relief_hides_a_miss.py`, which also passes once the dispatch is met, and `a_large_relief_hides_no_miss_and_keeps_no_dispatch_unconfirmed`, which was seen to fail without the fix.
