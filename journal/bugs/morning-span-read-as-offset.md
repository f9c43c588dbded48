# morning-span-read-as-offset

**Fixed.** Found by a tester of the fix of [hour-span-read-as-offset](hour-span-read-as-offset.md).

**Shows:** a schedule's row from `2027-01-11T08:00-08:15` is booked from 16:15 UTC, without a word. No zone has that offset. The same form is refused if it ends after noon, so only a file of morning rows is taken.

**Breaks** `docs/operate/products.md`: "each bad row is named".

**Cause:** after a `T`, `may_be_span` (`crates/api/src/schedule/local_time.rs`) takes every negative offset of up to 12 hours. `T08:00-09:00` is a true offset too, so only `--zone` could speak against that one.

**Fix:** an end is an offset only if some zone has it.

**Left:** `T08:00-09:00` is a valid time in Alaska, and was still read so. See [ambiguous-schedule-is-booked](ambiguous-schedule-is-booked.md).

**Test:** `audit/cases/orders/morning_span_read_as_offset.py`.
