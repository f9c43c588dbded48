# console-small

**Open. Found by** a tester of the console.

**Shows:**

- A dialog stays open over the sign-in form when the token ends, and its alarm greets the next user.
- Signing in hangs while the page's own aggregator is paused, since the form reloads the page.
- A token for one region is offered every button.
- The audit entry of a schedule for two regions names only the first. "Given by" flickers while a stream runs.
- On a phone the regions' columns overlap, and at 1280 px the reserve's warning is cut off. The ids `1e3` and `5.0` get a parser's message.

**Test:** the dialog, in `crates/aggregator/console/test/known.test.js`. A test of `orders.test.js` clicks in that open dialog, and must change with the fix.
