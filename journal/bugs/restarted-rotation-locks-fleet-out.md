# restarted-rotation-locks-fleet-out

Found by a tester of the operator's tools, in 0.5.0.

**No control.** Lose the operator's machine after step 1 of `rotate command`. Restore `admin/` from the last backup, and take steps 1 and 2 with their rolls.
Expected: the devices follow, or a step is refused. Got: every command exits 0, `status --wait` too, and 0 of 30 devices are commanded 25 s later.

Promise: keys.md, "You can replace keys while the fleet stays under control". It asks for a backup only after the last step.

Cause: `rotate_command` in `runtime/src/provision/keys.rs` uses the same list number for another random key. Devices keep the first list. Relays compare only numbers, so no old keys are counted.

**Fix:** the next command key follows from the root key and the list's number, as the devices' spare keys do. So no backup can sign two lists with one number.

**Weighed:** asking the relays which list they have. `rotate` works without a cluster, and a relay that had the first list may be gone while devices keep it.

**Cost:** whoever has a copy of `admin/` can work out later command keys. Its root key could sign any list before, too. A rotation that 0.5.0 began has a random key, and still needs its own `admin/`.

**Test:** the case `restarted-rotation-locks-fleet-out`.
