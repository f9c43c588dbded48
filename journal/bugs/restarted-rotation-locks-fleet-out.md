# restarted-rotation-locks-fleet-out

**Open.** Found by a tester of the operator's tools, in 0.5.0.

**No control.** Lose the operator's machine after step 1 of `rotate command`. Restore `admin/` from the last backup, and take steps 1 and 2 with their rolls.
Expected: the devices follow, or a step is refused. Got: every command exits 0, `status --wait` too, and 0 of 30 devices are commanded 25 s later.

Promise: keys.md, "You can replace keys while the fleet stays under control". It asks for a backup only after the last step.

Cause: `rotate_command` in `runtime/src/provision/keys.rs` uses the same list number for another random key. Devices keep the first list. Relays compare only numbers, so no old keys are counted.

**Test:** `audit/cases/tools/restarted_rotation_locks_fleet_out.py`.
