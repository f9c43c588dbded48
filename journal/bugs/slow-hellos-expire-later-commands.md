# slow-hellos-expire-later-commands

**Open. Found by** an outside test of 0.6.0.

**Shows:** for 40 s, what devices send to relays takes 85 ms longer, with sites 20 ms apart. From 5 to 40 s after that has ended, 12 and 19 of 47 steps took over 200 ms at p99, or were missed.

**Cause, by reading:** a device with a ticket of 120 s greets every 40 s. Its bound on the servers' clocks loosens by 2 ms a second, of about 190 ms that a command allows. A welcome that hardly tightens the bound still counts as good.
Commands then expire, and the device waits 900 ms before it greets.

**Not yet tried:** greeting when a command's age nears its limit. That needs a bound on the pace, since a relay that is late would otherwise get more hellos just when it has no time.

**Test:** the case, which needs four idle cores.
