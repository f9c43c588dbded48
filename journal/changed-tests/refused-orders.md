# Refused orders in the console

Four tests of `orders.test.js` and `control-room.test.js` waited for an alarm headed NOT CONFIRMED after a refusal with 412 or 409. That heading was part of [dialogs-untrue](../bugs/dialogs-untrue.md):
it is also that of an order that may still act. They now wait for REFUSED, and demand all else as before.

The tester's test of [arming-misses-resume](../bugs/arming-misses-resume.md) waited for the arming's reply. The page now refuses it without sending it, so the test waits for that alarm. It still demands that the region stays disarmed.
