# waking-battery-released

**Fixed.** Found by a tester of the agent. A regression of the fix for [offers-idle-inverter](offers-idle-inverter.md).

**Wrong power.** A battery rests in standby. A setpoint wakes it, and model 701 says STARTING for 2 s. It was offered with 4000 W, gave nothing in 30 s, and was started and released 9 or 10 times. 2 of 2 runs.
It follows if it says STANDBY for those 2 s, and it did before that fix.

**Promise:** a device gives the headroom that it claims (`docs/protocol.md`).

**Cause:** `HALTS` in `sunspec/points.rs` leaves out standby, since a setpoint ends it, but lists the state that comes next. The agent releases the battery, which returns to standby and is offered again.
By the code, STARTING in models 101 to 113 and INITIALIZING in model 802 do the same.

**Fix:** a start halts only an inverter that holds no setpoint of the agent's.

**Test:** `audit/cases/homes/waking_battery_released.py`.
