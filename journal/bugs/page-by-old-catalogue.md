# An old catalogue gave empty pages that were not `stale`

**Found by** a tester of the core promises. An aggregator and one coordinator were cut from the other coordinators, while sealed files left the gateways for the archive.

**Cause.** Nothing checked that the catalogue of a page was current, and a gateway answers from whatever files it has.

**Fix.** A page of sealed time is `stale` unless most coordinators have confirmed the catalogue within 4 s. Gateways keep a file for 5 s after they are told to delete it. The client then asks another aggregator.

**Tests.** `a_catalogue_that_the_coordinators_have_not_confirmed_does_not_say_where_sealed_files_are`, and the tester's case, which failed before.

**Cost.** While most coordinators are down, pages of sealed time are `stale`.

**The placement.** Such an aggregator's `/v1/placement` still named the old holders, unmarked. Each gateway reports the catalogue by which it has last deleted a file. If that is newer than the aggregator's, `lacking` now names every feeder for sealed time.
Nothing is deleted while most coordinators are down, so exports still work then. The test is `the_placement_marks_sealed_time_once_a_gateway_has_deleted_by_a_newer_catalogue`.
