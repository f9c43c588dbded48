# `asked_w` kept an old order where commands came late

**Found by** a tester of the clients. An aggregator that didn't hear the controllers for 6 s showed 2 s of the former order for good, unmarked. The same tester's `report-takes-log-gap-for-no-command` had a report say "No power was asked for" of a gap in the command log.

**Cause.** A balance didn't record how much was known of the commands. A late command raised no rank, and a tie went to the larger watts. Unknown commands looked like none.

**Fix.** A balance counts the commands that it was made from, and the greater count stands. Where none was heard for 800 ms and the log isn't known to be whole, `asked_w` is null, in longer windows too, until it is.
The client asks another aggregator for such a page, and prefers it to a stale one, which at first it didn't, as a review of the fix found (`export-takes-stale-page-over-whole`). The report takes no null for an idle time, or for the end of an event.

**Tests.** `commands_that_come_late_correct_what_was_asked_and_it_is_unknown_meanwhile`, the report's `an_event_says_which_of_its_ends_were_unseen…`, and the tester's cases, which failed before.

**Cost.** History files have version 4, with 2 bytes more in a row. One window without its commands makes `asked_w` of its second and minute null.

**Left.** The first 800 ms of a silence show the last order until the commands come. The gateways' [files of power](megawatts-lost.md) then correct them, also after a restart. They keep it only if no owner ever gets those commands, and the log then names the gap.
