# unheard-commands-shown-as-none

**Found by** a tester of devices and clients.

**Showed:** an owner that didn't hear the controllers gave no `basis` and no `limited_feeders`, unmarked, while a setpoint and a limit were in force. `status` and the console stayed with it.

**Cause:** a command that was not heard for 2 s counted as none.

**Fix:** a region has `commands_stale` unless the log shows that none was signed. Aggregators, the client and the console then ask another. `status` says `COMMANDS UNKNOWN`, and the metrics leave those figures out.

**Test:** `commands_that_are_not_heard_are_unknown_and_a_region_without_any_is_not`, and the tester's case.
