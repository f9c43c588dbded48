# chunk-at-horizon-stays-open

**Showed:** a tester of this round's fixes, in 1 of 3 runs. After a short power cut of a young cluster, 10 s of empty windows at the horizon didn't become `final`.

**Cause, by reading:** they were from before the first tenure, and the recount jumped over such time until it was sealed, including chunks of it that were stored.

**Fix:** it stops at each stored chunk there too.

**Test:** `windows_from_before_the_first_tenure_become_final_after_a_restart`. The tester's race was not reproduced, so it may have a second cause.
