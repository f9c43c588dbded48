# follower-hides-wrong-dates

**Found by** an outside test of 0.6.0.

**Showed:** The clocks were set back in a blackout. None of a follower's 304 rows said `time_unsure`, though an export of the same readings did.

**Cause:** Exports learn of the mark from windows. A follower delivers before it reads any, and had a caveat of its own in place of the exports' `Caveats`.

**Fix:** `/v1/stock` lists the unsure times, and a follower's rows have the same `Caveats` as an export. Exports of readings, energy and one device now also say `late`, which only those of windows did.

**Cost:** A caveat holds for a whole row group, so rows that are delivered together with an unsure one say it too. Rows that were delivered before the cluster noticed the error can't say it, so [`gaps.csv` names their time](follower-hides-late-doubt-of-dates.md).

**Test:** the case `follower-hides-wrong-dates`.
