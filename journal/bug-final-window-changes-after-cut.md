# final-window-changes-after-cut

**Open** for a forced enrolment, and for one in the second before a cut is noticed. **Found by** a tester of the core promises.

**Showed:** two coordinators and an aggregator were cut off from the rest, and two devices were enrolled through them. The other aggregator showed later windows with the old `enrolled`, not `stale` and in the end `final`.
After the cut their coverage fell from 1 to 0.5.

**Cause:** that aggregator heard every gateway, and took the word of nodes that had missed the enrolment too.

**Fix, in part:** such an enrolment [needs force](bug-cut-off-site-shows-zero-unmarked.md).

**Failed:** taking only the word of coordinators and aggregators. With all coordinators and one aggregator down, every window was then `stale`.

**Test:** `final_window_changes_after_cut` in `audit/known/clusters.py`. It doesn't wait the 10 minutes until the windows are `final`.
