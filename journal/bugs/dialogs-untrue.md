# dialogs-untrue

**Fixed. Found by** a tester of the console.

**Shows:**

- Loading or clearing a schedule says "It replaces any such order before it". Rows that a corrected file leaves out stay sold.
- A setpoint under a stop answers "Done", though it is suspended. No dialog says what an order suspends, or what starts again at its end.
- "Done" stays after the order has ended, and a ramp is shown nowhere.
- Refusals are headed NOT CONFIRMED, like orders that may still act, and use the API's units.
- A refused CSV doesn't name its bad lines. Sending the mended file says that no aggregator answers.

**Cause:** `order-form.js` has one text for every kind of order, whatever is in force. `api.js` drops a refusal's lines.

**Fix:** each dialog is worded from the picture, in `consequences.js`. A refusal is headed REFUSED, and has the first ten bad lines. "Done" has its time, and goes with the next order.
A file is read before its dialog opens, so one that has changed since it was chosen is named as such. A limit's dialog has the present limit in kW, and the hint at watts is left out.

**Tests:** `crates/aggregator/console/test/wording.test.js`. [Four older assertions](../changed-tests/refused-orders.md) have the new heading.
