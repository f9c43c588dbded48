# final-window-changes-after-withdrawn-loss

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** both copies of a final period's files went missing, and a removed gateway came back with unacked readings of that time. With the files put back, `final` windows counted 229 readings instead of 213.

**Cause:** any file that came during a loss counted, even for time that had been final.

**Fix:** for closed time a file is late, unless it adds up to a lost one. Time that is lost before its closing [stays open](returned-log-counts-nowhere.md), so all that turns up for it still counts.

**Test:** `once_time_is_closed_a_file_counts_only_if_it_adds_up_to_a_lost_one`.

**Cost:** a log with a part of a lost file's readings, or with more, gives them only as late.
