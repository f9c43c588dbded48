# `readings_survive` ignored the catalogue's doubts

**Found by** a tester of the core promises, by reading.

**Cause.** It looked only at the named holders. Readings that only a witness may have, files that a restored catalogue has yet to list, and untracked logs were left out.

**Fix.** Each of those makes it false for the sites that it depends on (`Copies::has_all_without`).

**Test.** `readings_that_only_a_witness_may_have_do_not_survive_without_it`. The other two have no test.
