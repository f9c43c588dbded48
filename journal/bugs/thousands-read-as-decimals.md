# thousands-read-as-decimals

Found by a tester of the clients and connectors.

**Shows:** a schedule with commas between its fields has `950.5` MW in one row and `"1,200"` in the next, as an English spreadsheet saves them. The second is booked as 1.2 MW, without a word.

**Breaks** `docs/operate/products.md`: a region gives the megawatts that were sold, and "each bad row is named".

**Cause:** `decimal` (`crates/api/src/schedule/csv.rs`) takes every comma for a decimal mark, even before three digits in a file whose other rows use a point. It refuses `1,250.5` only because that then has two.

**Test:** `audit/cases/orders/thousands_read_as_decimals.py`.

**Fix:** a mark before three digits is refused if the file's other rows have the other mark, or if it also parts the fields. See `a_separator_of_thousands_is_no_decimal_mark`.

**Left:** where nothing in the file spoke against it, `1,200` was still 1.2. See [ambiguous-schedule-is-booked](ambiguous-schedule-is-booked.md).
