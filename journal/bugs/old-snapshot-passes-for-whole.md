# old-snapshot-passes-for-whole

**Fixed.** After a restore, one gateway came back with an old snapshot and its partner was removed. The windows since the snapshot became `final` with 0 of 200 acked readings, no loss was named, and the export exited 0.

**Cause:** a final count replaced a higher published one.

**Fix:** [no-count-falls](../no-count-falls.md).

**Tests:** the case `old-snapshot-passes-for-whole`, which is wrong on 0.5.1, and `crates/aggregator/tests/aggregator/shortfalls.rs`.
