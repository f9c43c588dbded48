# long-views-hide-events

Found by an outside test of 0.6.0.

**Shows:** in the console's view of 3 hours, a dip to 49.75 Hz with +3.87 MW reads 50.000 Hz and +0.02 MW, and nothing shows where to zoom. A minute with 4.3 s of no readings is drawn solid, with its power off by a seventh.

**Cause:** a minute's window has only sums and a median.

**Open.** No fix has been built. The page can't fetch finer windows instead, since 3 hours of 12 regions are 130,000 rows of a second. Coarse windows need their lowest and highest frequency and their least coverage, which changes the stored history.

**Test:** `crates/aggregator/console/test/truth.test.js`.
