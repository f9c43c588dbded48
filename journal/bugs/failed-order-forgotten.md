# failed-order-forgotten

**Found by** a trial of the console in a browser, in 0.3.0.

**Showed:** the console dropped NOT CONFIRMED at a reload, took an emergency stop for a disarming, and showed nothing when the token had
ended while the dialog was open.

**Cause:** open orders lived in the page, were compared with `armed`, which any stop makes false, and the banner was hidden on signing out.

**Fix:** they are kept in `sessionStorage` from before they are sent, and are shown on the sign-in page too. One is dropped only if the
settings agree with it, and were asked for after the failure from an aggregator that sees a leader.

**Tests:** two in `console/test/orders.test.js`.

**Left:** another tab doesn't know of them. A refused Resume stays in the banner until the fleet is resumed or the page stops it again.

Both tests fail on 0.3.0, though the first there met a stop that an earlier failing test had left on.
