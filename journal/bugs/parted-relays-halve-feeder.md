# parted-relays-halve-feeder

The manual listed it as a limit.

**Shows:** a setpoint holds a feeder at its limit, and its two relays stop hearing each other. From 25 to 35 s later it was at 48% of the limit.

**Cause:** the controller can't tell which devices both relays have counted, so it adds their returns.

**Fix:** a controller that hears both relays is a way between them. After three asks without an answer, a relay also asks through the region's controllers, by turns. They pass the bytes on unread.
Taking the fuller return was the other option. It is not safe, since each relay may have a larger claim that the other lacks.

**Cost:** a new kind of message, which 0.5.0 drops. During such a cut, each hello passes through a controller as about 35 bytes.

**Left:** a link that delays every answer by over a second still counts devices twice.

**Test:** the case `parted-relays-halve-feeder`, and `they_count_every_device_once_if_both_reach_the_controller`.
