# drift-expires-commands

**Open. Found by** an outside test of 0.6.0.

**Shows:** with no fault, sites 16 ms apart, and clocks that drift by the permitted 1,000 ppm each way, 9 of 48 steps took up to 712 ms. Two more runs showed it in 12 of 75 and 1 of 35.
It passes without distance between the sites, and with drift only on devices.

**Cause, by reading:** that of [slow-hellos-expire-later-commands](slow-hellos-expire-later-commands.md). No fix has been tried.

**Test:** the case, which needs four idle cores.
