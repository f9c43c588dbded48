# repeated-rotation-ends-control

Found by a tester of the operator's tools. It is no regression, but a gap in the fix of [restarted-rotation-locks-fleet-out](restarted-rotation-locks-fleet-out.md).

**Shows:** `admin/` is restored in step 3 of `rotate command`, after one relay's restart. The operator takes step 1 again, and rolls the relays and controllers.
Every command exits 0 and `cannot_spare` is empty, but none of 10 devices is commanded.

**Promise:** keys rotate while the fleet stays under control, and the steps can be taken again from a restored `admin/` (`docs/operate/keys.md`).

**Cause:** the devices keep the list of step 3, which refuses the old key. Step 1 gives the controllers that key again, and the relays the earlier list.
`Signer` in `controller/src/signer.rs` goes only by the relays' lists, and no relay tells it that hellos name a later one.

**Fix:** `init` and `rotate` refuse to take the command key in a controller's file back. If those files are lost too, nothing on the operator's machine knows the step, so the manual has all steps repeated before any file is handed out.

**Test:** the case `repeated-rotation-ends-control`.
