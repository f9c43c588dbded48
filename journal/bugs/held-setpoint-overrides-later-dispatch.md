# held-setpoint-overrides-later-dispatch

0.5.0 has it too.

**Found by** a tester of [the dates of orders](../order-dates.md).

**Showed:** a manual setpoint with `Given-At` was held up. A dispatch of -50 kW, decided 2 s later, was confirmed and followed. The setpoint then got 200, and the fleet gave +120 kW.

**Promise:** "An order that was held up, or that you have given up on, can't undo a later one" (`docs/concepts/safety.md`).

**Cause:** a manual setpoint overrides the region's dispatch, stream or test. But in `state/dates.rs` it need only follow manual setpoints, stops, disarmings and restores, and not `Subject::Power`.

**Fix:** it must also follow the region's last dispatch or test, and its own sender's stream.

**Left on purpose:** it still suspends another sender's stream, whatever the dates. Otherwise an operator could never override a quick one.

**Test:** `a_manual_setpoint_suspends_no_later_order_of_power_but_anothers_stream`.
