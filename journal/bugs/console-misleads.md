# console-misleads

**Found by** a trial of the console in a browser, in 0.3.0.

**Showed:** some regions were drawn as the fleet, a lifted limit raised OVER LIMIT, a suspended dispatch looked active, good seconds stayed
STALE, and a failed stop pushed red alarms out of view.

**Cause:** the total took whichever regions it had. Limits were up to 3 s older than loads. The past was fetched once, and the stream
revises only 10 s. The banner had a fixed height.

**Fix:** a window of the fleet needs every region, or a gap that says `off`. Loads are fetched before the settings, and a changed limit
fetches the placement before those loads are shown. Every 3 s the page fetches again from its first doubtful window. The banner grows for
red alarms. The console and `status` say SUSPENDED.

**Tests:** `console/test/marks.test.js`, and one in `orders.test.js`.

**Cost:** a page asks for up to a minute of windows every 3 s while any is in doubt. With many red alarms the page below the banner moves.

Every test of these fails on 0.3.0.
