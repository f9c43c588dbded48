# unbounded-memory

**Found by** a review of the design and a review of the guards, in 0.3.0.

**Showed:** 32 MiB of commas in an enrolment took 2.4 GiB.

**Cause:** a record had no bound, each field of a possible header became a string, and rows were counted only at the end.

**Fix:** a record takes at most 256 KiB (`enrolment/src/records.rs`), reading stops at 20 million rows, and only UTF-16 is copied.

**Tests:** `an_endless_line_is_refused_before_it_is_read`, which was not run against the old code.

**Left:** a file of the full 512 MiB takes about twice that while its pieces are joined.

**The gateway.** Without its copy it grew to 1,350 MB for 300 feeders of one device. Each commit carried the totals of up to 512 unsettled
windows, and 75 commits waited. Now at most three unanswered commits of a feeder compare unsettled windows (`gateway/src/agreement.rs`). The
test is `a_silent_copy_is_sent_few_marks_and_one_that_answers_gets_them_again`, which was not run against the old code. Over a round trip of
more than 1.2 s, a new copy is compared more slowly. A held feeder still takes about 0.7 MB whatever its size.
