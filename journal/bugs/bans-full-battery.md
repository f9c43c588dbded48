# bans-full-battery

**Fixed.** Found by a tester of the agent, in 0.5.0.

**No control.** A battery charges at 2500 W by itself, and is ordered to 4000. At its owner's limit of 90% it stops. Later it is ordered to discharge.
Expected -4000 W. It gave 0 W for all of 75 s. The log says "it moved against its setpoint", and asks for a restart. 3 of 3 runs.
The manual gives a wrong sign as that line's cause. The signs were right.

Cause: `Follower::on_refresh` takes a fall from the baseline for a wrong sign, even after the appliance has followed the same order. Nothing clears `has_wrong_sign`.

**Fix:** an appliance that moves against its setpoint is released, and its new baseline gives the verdict. If it stays where it was, it had moved by itself. If it goes back twice running, the setpoint had moved it, and it is steered no more.

**Wrong guess:** that having followed once proves the signs. With a baseline of -1,000 W, a setpoint of 0 is followed under either sign.

**Cost:** an appliance with a wrong sign goes the wrong way twice, not once.

**Test:** `audit/cases/homes/bans_full_battery.py`.
