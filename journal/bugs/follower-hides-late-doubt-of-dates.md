# follower-hides-late-doubt-of-dates

**Fixed. Found by** reading, with the fix of [follower-hides-wrong-dates](follower-hides-wrong-dates.md). The manual then listed it as a limit.

**Showed:** after a power cut the wall clocks were an hour behind, and were then set right. The cluster marked all time since the power cut `time_unsure`. A follower had delivered 26 rows of that time without the caveat, and never said so.

**Cause:** the mark reaches back, and a row that has left can't be changed.

**Fix:** when a follower learns of an unsure time, it warns, and names the part that has passed in `gaps.csv`, with the cause `time_unsure`. The file itself keeps it from doing so again after a restart, so the cursor is unchanged.

**Cost:** a follower that began after the mark names that time at its first restart, although its rows have the caveat.

**Test:** the case.
