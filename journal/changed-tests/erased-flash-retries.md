# The 6,000 armings are retried

`erased-flash-uses-up-stamps` gives 32 orders on one subject at a time, and had no verdict once over 100 got 503. From reading, each success makes the other 31 ask again, so some run out of time.
An arming that gets 503 is now sent again, as the manual says. The case needs as many successes as before, and its verdict is the same.

**A second reader** has checked the diff: it demands all that it did.
