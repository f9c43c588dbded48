# unread-payloads

**Fixed.** Found by a tester of the agent, in 0.5.0.

**No control.** Five MQTT meters send 840 W as `00840.0`, `+840`, `840 W`, `{"1.7.0": 840}`, and in JSON that has `nan` in another field.
None gave a reading, and the log named no topic. 3 of 3 runs. The script wants the first two read, and the others read or their topic named.

It breaks "The `topic` has a number, or JSON with the number at `field`".

Cause: `Input::read` in mqtt.rs parses even a bare number as JSON, splits `field` at every dot, and drops each failure in silence.

**Fix:** `mqtt/input.rs` reads a bare number as a number, and lets a step of `field` have dots. What it can't read is logged once for each connection, with the topic and the start of the message.
A unit behind the number is refused, since `840 kW` would pass for watts.

**Test:** `audit/cases/homes/unread_payloads.py`.
