# Refused orders in the console

Four tests of `orders.test.js` and `control-room.test.js` waited for an alarm headed NOT CONFIRMED after a refusal with 412 or 409. That heading was part of [dialogs-untrue](../bugs/dialogs-untrue.md):
it is also that of an order that may still act. They now wait for REFUSED, and demand all else as before.
