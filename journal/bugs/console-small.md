# console-small

**Fixed. Found by** a tester of the console.

**Shows:**

- A dialog stays open over the sign-in form when the token ends, and its alarm greets the next user.
- Signing in hangs while the page's own aggregator is paused, since the form reloads the page.
- A token for one region is offered every button.
- The audit entry of a schedule for two regions names only the first. "Given by" flickers while a stream runs.
- On a phone the regions' columns overlap, and at 1280 px the reserve's warning is cut off. The ids `1e3` and `5.0` get a parser's message.

**Fixed:** signing in goes to the aggregator in use, and takes failed orders along, which an older test showed to be needed. A dialog closes when its token ends, but for the stop's, whose operator must learn that it has failed. A row that stays the same keeps its author.
The regions' table scrolls on a phone, and a tile's note has two lines.

`/v1/token` names a token's regions, and the console offers only their buttons. A schedule's audit entry names all regions if its first eight bookings don't.
Dialogs also name a schedule beside a dispatch or setpoint, and what a stream is clamped to.

**Tests:** `crates/aggregator/console/test/wording.test.js`, and `the_audit_log_names_every_region_of_a_schedule`.
