# hour-span-read-as-offset

Found by a tester of the clients and connectors.

**Shows:** a schedule's row from `2027-01-11 08-09`, or `2027-01-11 0800-0900`, is taken without a word. It is booked from 17:00 to 17:15 UTC, whatever `--zone` says.

**Breaks** `docs/operate/products.md`: "each bad row is named". These are not among its forms of a time.

**Cause:** `written` (`crates/api/src/schedule/local_time.rs`) refuses a span only if both halves are in one of `TIMES`. The parser of timestamps also takes `08` and `0800` for a time, and the span's end for its offset.
`2027-01-11T18:00-18:15` is taken too, with an offset that no zone has.

**Wrong guess:** that rows around the changes of the clocks would be misread. Five such files were booked rightly.

**Test:** `audit/cases/orders/hour_span_read_as_offset.py`.

**Fix:** a negative offset is refused after a time without a colon, after a short one without a `T`, and beyond 12 hours. See `a_span_of_whole_hours_is_no_time_with_an_offset`.
