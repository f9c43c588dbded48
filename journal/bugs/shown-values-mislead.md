# shown-values-mislead

**Open. Found by** a tester of the console.

**Shows:**

- A setpoint of 0.4% shows as 0%, and a dispatch of -0.004 MW as 0.00 MW.
- With no device heard, it says "0.0% following". One region without commands blanks the fleet's activation.
- A shortfall has no zone, end or direction, and can join one quarter's time to another's amount.
- A viewer doesn't get OVER LIMIT. With the page's aggregator paused, the banner said "No alarms." for 2 s after a confirmed stop.
- At 3 h and 24 h, dips to 49.75 Hz are drawn as a flat 50.000.

**Cause** of the first: `dom.js` rounds to a fixed number of digits. The others were not traced.

**Test:** the small setpoint, in `crates/aggregator/console/test/known.test.js`.
