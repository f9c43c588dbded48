# mistyped-row-between-quotes

**Found by** a review of the fix for open quotation marks.

**Showed:** an enrolment passed over the row `2,O,south"` in silence, when the row above had left a quotation mark open.

**Cause:** a quoted line whose feeder was no number was taken for part of an address.

**Fix:** such a line is refused if it has the header's number of fields, and none begins with a space (`enrolment/src/lib.rs`).

**Test:** `no_row_is_passed_over_in_silence`.

**Left:** a mistyped row there with spaces after its commas, or fewer fields, still looks like an address.

**Ended in 0.5.** The guess at a row's shape is gone. A quoted text with both a line break and the delimiter is refused, since it can't be told from rows.
Refusing every line break would be one condition shorter, but a text without the delimiter can hold no row, and spreadsheets save such notes.
The price is that `"Meier⏎12, High Street"` is now refused in a file with commas. The message gives two remedies.
