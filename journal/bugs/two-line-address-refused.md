# two-line-address-refused

Found by an outside test of 0.6.0.

**Showed:** an enrolment whose own column had an address on two lines, with a comma, was refused with "a quotation mark takes in the lines below".

**Cause:** any cell with both a line break and the delimiter was taken for rows that a stray quotation mark had swallowed.

**Fix:** it is refused only if its lines, read one by one, are more rows than the record is, or if a later line has a delimiter without a space after it.
The first try counted only lines that are good rows. `no_row_is_passed_over_in_silence` showed that it lost a mistyped row, so a line with the header's width and a number counts too.

**Cost:** a stray quotation mark goes unnoticed if all that it takes in reads like an address.

**Test:** `audit/cases/guards/two_line_address_refused.py`.
