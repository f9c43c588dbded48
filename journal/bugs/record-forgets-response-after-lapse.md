# record-forgets-response-after-lapse

**Found by** a comparison of the record before and after [series](../series.md), in two of eight seeds. 0.6.1 has it too.

**Shows:** A device whose hold ended between a sample and its next command was recorded as acting on a response of 0, until its response next changed. The judge could miss a wrong way of such a device.

**Cause:** The simulator told the recorder of the new response first, and of the command second. Only with the command did the recorder learn of the lapse, and it then set the response to 0.

**Fix:** The recorder is told of the command first.

**Test:** `a_device_whose_hold_has_just_ended_is_recorded_as_acting_on_its_next_command` in `rig/simulator/src/shard/series_tests.rs`. Without the fix, 48 of its 60 devices end on 0.
