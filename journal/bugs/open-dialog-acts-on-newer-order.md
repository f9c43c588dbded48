# open-dialog-acts-on-newer-order

**Found by** a tester of the console, in 0.5.0.

**Shown.** End ended a dispatch that was given after its dialog had opened. Resume released a setpoint that its dialog didn't name.

**Cause.** The dialog's words came from one status, and the order didn't say which.

**Fix.** End, Arm and Resume send that status's map version in `If-Match`, and End names the value. A stop and a disarming send none, since nothing may refuse them. Nor does the End of a stream, which a setpoint a second would always refuse: its dialog says that it ends whatever is there.

**Test.** The two tests of an open dialog in `orders.test.js`, in Chromium.

**Cost.** An operator whose dialog is out of date must open it again.
