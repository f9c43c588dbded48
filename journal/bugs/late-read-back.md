# late-read-back

**Fixed.** Found by a tester of the agent, in 0.5.0.

**No control.** An inverter obeys writes at once, but shows them to reads 0.5 s later. It is offered with 4500 W, and gets its first order.
Expected that it follows within seconds. It took 63 s. 3 of 3 runs.
The manual keeps that minute's wait for an inverter that "does not keep its timer". This one kept it.

Cause: `Control::write` reads the timer back once, straight after writing it.

**Fix:** settings that don't read back are pending, and each renewal looks again. The inverter counts as refusing only after 2.5 s. No setpoint is written before its timer has been seen.
The same lag would have left the agent's timer behind after a short order, or passed it off as the owner's. `Tenancy` allows for both.

**Test:** `audit/cases/homes/late_read_back.py`.
