# console-cannot-end-stream

**Fixed.** Found by a tester of the fix of [open-dialog-acts-on-newer-order](open-dialog-acts-on-newer-order.md).

**Shows:** End of a stream gets 412 if the stream's next setpoint comes while the dialog is open. So does a dispatch that should replace the stream.
With a setpoint every second, an operator must open and confirm the dialog between two of them.

**Breaks** the dialog's own words: "Whatever dispatch it has by then ends at once". That fix left `If-Match` out of this order so that a stream would not refuse it.

**Cause:** `Orders.give` (`crates/aggregator/console/orders.js`) takes `Given-At` from the status at which the dialog opened. `Dates::refuse` (`crates/coordinator/src/state/dates.rs`) holds that against the stream's last setpoint.

**Wrong guess:** that it is a regression. Both tests fail on 0.5.0 too.

**Fix:** an order over a stream is dated by a status from after its confirmation, and is refused if that no longer has a stream.

**Left:** a setpoint within that one round trip still refuses it.

**Tests:** the two of a stream that goes on, in `crates/aggregator/console/test/wording.test.js`. Both pass without the second setpoint.
