# late-read-back

**Open.** Found by a tester of the agent, in 0.5.0.

**No control.** An inverter obeys writes at once, but shows them to reads 0.5 s later. It is offered with 4500 W, and gets its first order.
Expected that it follows within seconds. It took 63 s. 3 of 3 runs.
The manual keeps that minute's wait for an inverter that "does not keep its timer". This one kept it.

Cause: `Control::write` reads the timer back once, straight after writing it.

**Test:** `audit/cases/homes/late_read_back.py`.
