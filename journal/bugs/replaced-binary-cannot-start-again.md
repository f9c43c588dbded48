# replaced-binary-cannot-start-again

**Found by** a tester of the operator's tools, by reading.

**Showed:** a node that starts itself again, as after a restore, exited if its binary had been replaced meanwhile.

**Cause:** the path of a replaced program ends in ` (deleted)`.

**Fix:** it then runs `/proc/self/exe`, which is still its own release.

**Test:** `a_program_whose_file_was_replaced_can_still_be_started`.
