# parted-relays-halve-feeder

**Open.** The manual listed it as a limit.

**Shows:** a setpoint holds a feeder at its limit, and its two relays stop hearing each other. From 25 to 35 s later it was at 48% of the limit.

**Cause:** the controller can't tell which devices both relays have counted, so it adds their returns.

**Test:** the case `parted-relays-halve-feeder`.
