# ignored-schedule-columns

**Found by** a tester of the reserve products, in 0.5.0.

**Showed:** columns named `trigger`, `hold` or `duration_min` were dropped without a word, and FFR was booked with the defaults.

**Cause:** a file may have columns of its own, and only a likely end was looked for among them.

**Fix:** a filled column that is not known needs `--force`, unless its name starts with `#`, `note` or `comment`. A list of suspicious names was considered, but would miss every other language.

**Tests:** `columns_that_are_not_read_are_named_unless_they_are_empty_or_remarks`.

**Cost:** a file with a column such as `price` must rename it, or be forced.

**Wrong at first:** it also refused `reserve`, which `schedule show` prints. The case of [show-too-long-to-load](show-too-long-to-load.md) showed that.
