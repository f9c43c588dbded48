# enrolment-drops-rows-in-silence

**Showed:** `enrol` exited 0 with one or two of three rows, if rows stood above the header or a quotation mark was left open.

**Found by** a tester of the clients.

**Cause:** rows above the header passed for titles. The check for swallowed rows skipped the first line, the header, and ids such as `12.0`.

**Fix:** titles and the header are checked too, and each line of a quoted text by the rule for a device's id.

**Tests:** `no_row_is_passed_over_in_silence`.

**Cost:** a title or a note of several lines that looks like a row is refused.
