# way-back-undoes-rotation

**Found by** a tester of the operator's tools, at 81c3d423.

**Showed:** upgrade from 0.5.0, take the three steps of `rotate command`, and go back by upgrading.md. Every step succeeds, but after `resume` none of 6 devices obeys.

**Promise:** upgrading.md, "the fleet gives no reserve until you resume".

**Cause:** step 3 said "Put back the old `admin/`", which has the withdrawn command key. The `init` of 0.5.0 doesn't compare that key with the controllers' files, and overwrites them.
Its `rotate command` draws a random key, so repeating the steps can't give the same one. From reading, the old `admin/` also brings back token and link keys that were rotated after a theft.

With the present `admin/`, 0.5.0 runs and all devices obey. From reading, 0.5.0 refuses that file if it has `tunnel_generation`, which the removal of a tunnel adds.

**Fix:** the manual keeps the present `admin/`, and says to delete that line. A way back after the removal of a tunnel has not been played.

**Test:** the case `way-back-undoes-rotation`, which needs a binary of 0.5.0. It follows the manual, and failed with the old step.
