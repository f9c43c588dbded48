# stalled-station-replaces-newer

**Found by** a tester of the reserve products, in 0.5.0.

**Showed:** an IEC 104 station was paused with +50 kW in its socket. When it ran again, that replaced the -50 kW of a second station.

**Cause:** a command was dated when it was read.

**Fix:** the station looks ten times a second whether each socket is empty, and dates bytes no later than the look that was due next. A setpoint with a time tag is dated no later than that.

**Tests:** `bytes_that_have_waited_through_a_stall_are_dated_by_its_start`.

**Cost:** if the control room's clock is behind, its timed setpoints are refused for that long after a stop or another sender's order.

The kernel's time of arrival was the first idea. It is that of the last bytes, so a test frame or an acknowledgement after the command would hide the wait.

**Left:** a direct setpoint without a time tag that is held up before it reaches the machine. It carries nothing that could tell.
