# old-minute-lacks-acked-readings

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** with no fault, a client asked for `step=1min`, with `to` inside a minute that began over 10 minutes ago, while devices handed in a backlog.
Of 461 to 1,071 answers, 34 to 107 lacked up to 40 acked readings, unmarked. During a cut, 35 to 99 more lacked up to 70.

**Cause:** whether a question waits for the gateways was decided by the end of its range, but the answer covers the whole minute. The limit was also a fixed distance from now.

**Fix:** the end is rounded up to the step, and compared with [what the gateways had not settled](../the-horizon.md) when they were last heard. Rounding the range where it is parsed would also have widened the page's `gaps`.

**Cost:** questions about the 40 s beyond the horizon wait for the gateways too, usually 0.1 s.

**Test:** the case of this name.
