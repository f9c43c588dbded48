# drops-partial-messages

**Fixed.** Found by a tester of the agent, in 0.5.0.

**No control.** An MQTT battery sends power and frequency every second. Every tenth message on that topic also has its charge.
Expected 20 readings in 20 s, and 4500 W of reserve. It gave 2 readings, and no reserve. 3 of 3 runs.

It breaks "a reading needs a new power and a new frequency within 1 s of each other, and for a battery a charge under 2 minutes old".

Cause: `Gathered::on_message` in mqtt.rs erases any of the three values when a message on its topic lacks the field.

**Fix:** a message that lacks a field leaves that value to age. Only a field that is there and unreadable, such as `null`, erases it.

**Test:** `audit/cases/homes/drops_partial_messages.py`.
