# An old catalogue gave empty pages that were not `stale`

**Found by** a tester of the core promises. An aggregator and one coordinator were cut from the other coordinators, while sealed files left the gateways for the archive.

**Cause.** Nothing checked that the catalogue of a page was current, and a gateway answers from whatever files it has.

**Fix.** A page of sealed time is `stale` unless most coordinators have confirmed the catalogue within 4 s. Gateways keep a file for 5 s after they are told to delete it. The client then asks another aggregator.

**Tests.** `a_catalogue_that_the_coordinators_have_not_confirmed_does_not_say_where_sealed_files_are`, and the tester's case, which failed before.

**Cost.** While most coordinators are down, pages of sealed time are `stale`.

**Open.** Such an aggregator's `/v1/placement` names the old holders. An export notices, since it counts readings against windows. No fix was tried. The case is in `audit/known/copies.py`.
