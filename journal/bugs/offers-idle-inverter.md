# offers-idle-inverter

**Fixed.** Found by a tester of the agent, in 0.5.0.

**Wrong answer.** A battery's inverter is switched off. Model 701 says so in `St`, `InvSt` and `ConnSt`, and still measures the grid.
Expected no reserve. After 25 s it was 4000 W, and full activation gave 0 W. Its readings said `following`. 3 of 3 runs.

It breaks docs/protocol.md, on headroom: "0 if you can't".

Cause: `Inverter::sample` knows one state that can't be steered, the fault in `METERS`. It reads neither `ConnSt` nor `DERMode`.

**Fix:** `HALTS` in `sunspec/points.rs` lists the states of all meter and battery models in which no setpoint is followed. Sleep and standby are left out, since a setpoint wakes a battery from them.
A solar inverter's state is ignored while it is capped, or a cap of 0 would release itself.

**Test:** `audit/cases/homes/offers_idle_inverter.py`.
