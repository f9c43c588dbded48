# mistyped-row-between-quotes

**Found by** a review of the fix for open quotation marks.

**Showed:** an enrolment passed over the row `2,O,south"` in silence, when the row above had left a quotation mark open.

**Cause:** a quoted line whose feeder was no number was taken for part of an address.

**Fix:** such a line is refused if it has the header's number of fields, and none begins with a space (`enrolment/src/lib.rs`).

**Test:** `no_row_is_passed_over_in_silence`.

**Left:** a mistyped row there with spaces after its commas, or fewer fields, still looks like an address.
