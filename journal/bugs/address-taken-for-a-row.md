# address-taken-for-a-row

**Found by** a tester of the operator's tools, by reading.

**Showed:** an enrolment was refused for an open quotation mark, though the cell was a valid one with a second line `12, High Street`.

**Cause:** a quoted line counted as a swallowed row if it had a number in the device's column.

**Fix:** it must also have a number, or nothing, in the feeder's.

**Test:** `an_address_of_several_lines_is_no_row`.
