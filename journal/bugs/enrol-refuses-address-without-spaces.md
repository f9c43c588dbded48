# enrol-refuses-address-without-spaces

**Found by** a tester of the fix of [mistyped-row-between-quotes](mistyped-row-between-quotes.md), which caused it.

**Showed:** a file was refused for an open quotation mark that it didn't have. A quoted address had a line such as `12,High Street,York`.

**Cause:** that line has a row's shape, and the fields after the quoted text were not counted with it.

**Fix:** they are counted. A line that still has a row's shape can't be told from a mistyped row, so it is refused with its text and a remedy: a space after its first delimiter (`enrolment/src/lib.rs`).

**Test:** `an_address_is_no_row_if_the_fields_after_it_would_make_that_too_wide` and `an_address_that_may_be_a_mistyped_row_is_refused_with_a_remedy_that_works`.
