# returned-uplink-reverts-devices

**Open. Found by** an outside test of 0.6.0.

**Shows:** a feeder's uplink fails for 42 s, while commands still reach it, and returns during a ramp. From 2.6 s after that, 4 to 110 devices revert, in 3 runs of 3. Outages of 7 to 10 s give none.

**Cause:** not traced. It may be the loose bound of [slow-hellos-expire-later-commands](slow-hellos-expire-later-commands.md). No fix has been tried.

**Test:** the drill, which needs six idle cores.
