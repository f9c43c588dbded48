# shown-values-mislead

**Fixed. Found by** a tester of the console.

**Shows:**

- A setpoint of 0.4% shows as 0%, and a dispatch of -0.004 MW as 0.00 MW.
- With no device heard, it says "0.0% following". One region without commands blanks the fleet's activation.
- A shortfall has no zone, end or direction, and can join one quarter's time to another's amount.
- A viewer doesn't get OVER LIMIT. With the page's aggregator paused, the banner said "No alarms." for 2 s after a confirmed stop.
- At 3 h and 24 h, dips to 49.75 Hz are drawn as a flat 50.000.

**Cause** of the first: `dom.js` rounds to a fixed number of digits. The others were not traced.

**Fix:** orders are shown to the thousandth and to the watt. A shortfall has its end, zone and direction, and its sale is red in the chart. A share of no devices is a dash, and the banner has a confirmed order until the status does.
A viewer's banner says that overloads are not in view, since naming them would tell a feeder's load.

No minimum is stored for a minute, so the long charts draw the mean beside the median, and say to zoom in for dips.

**Tests:** `crates/aggregator/console/test/wording.test.js`. They cover the orders' figures and the banner, but not the charts.
