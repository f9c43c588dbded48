# woken-aggregator-shows-old-command

**Fixed.** Found by an outside test of 0.6.0, in a record of random faults.

**Showed:** an aggregator was paused for 7 s, and all controllers died one second in. For 2 s after it woke, it showed their last activation without a mark, though every device had reverted.

**Cause:** it dated a command by its arrival, and these had waited in its socket.

**Fix:** a command is dated by its signing.

**Test:** the case of this name.
