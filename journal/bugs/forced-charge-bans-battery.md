# forced-charge-bans-battery

**Fixed.** Found by a tester of the agent. It is older than the fix for [bans-full-battery](bans-full-battery.md), which leaves it out.

**No control.** Under a full order to discharge, a battery charges at full power for 8 s, as for its owner's "charge now". It then follows no more, and the log says to check the signs and restart the agent. 2 of 2 runs.
After a charge at half power it follows again.

**Promise:** `docs/integrate/agent.md` gives `it moved against its setpoint` for a wrong sign or scale.

**Cause:** `Baseline::check_sign` takes a setpoint's mirror image for proof of a wrong sign, even if the battery has just followed that setpoint. With equal ratings, full charge mirrors full discharge.

**Fix:** the mirror image is no proof any more. Like any other move against a setpoint, it must happen twice running.

**Test:** `audit/cases/homes/forced_charge_bans_battery.py`.
