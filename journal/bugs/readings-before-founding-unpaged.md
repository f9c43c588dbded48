# readings-before-founding-unpaged

**Showed:** devices ran before a new cluster did. Pages had 0 of their 424 acked readings of that time, and were not `stale`.

**Found by** a tester of the core promises.

**Cause:** a feeder's first tenure began 10 s before the founding, and devices bring 10 minutes.

**Fix:** the first tenures reach back over the horizon. Time without readings is sealed as soon as a former tenure has ended in it, or the loss of that tenure's
holders would be named as a loss of readings.

**Tests:** `the_first_holders_answer_for_the_backlog_of_devices_that_ran_before_the_founding`.

**Cost:** in a cluster's first 10 minutes, a loss or a doubt can name time before the founding.
