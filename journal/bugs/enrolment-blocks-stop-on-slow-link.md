# enrolment-blocks-stop-on-slow-link

**Showed:** with 1 to 5 Mbit/s to each coordinator, an enrolment of 200,000 devices never ended, and `emergency-stop` was not confirmed meanwhile.

**Found by** a review of the coordinators' fixes.

**Cause:** a part had 50,000 rows, and took longer than the second after which it is sent again. Its copies filled the links and the log.

**Fix:** a file is cut into at most 400 parts of at least 2,000 rows, so that of the case has parts of 16 kB.

**Tests:** the case, with `tc`, and `a_file_is_cut_into_small_parts_but_no_more_than_the_largest_has`.

**Cost:** up to five times the entries for a file of 4 million rows, and more for smaller ones.

**Left:** a part must still cross two links in a second. That takes about 2 Mbit/s for a file of 4 million rows, and 10 for the largest.
