# ramp-bans-obedient-cars

**Found by** an outside test of 0.6.0.

**Shown.** A dispatch ramped over 40 s, and cars followed after 4 s. Four of twelve were barred, so 194 kW got 144.

**Cause.** Each sample was held against the newest limit.

**Fix.** A car is judged by a limit that it has had 20 s to reach. None is barred, and they give 200 kW.

**Test.** The case of this name.

**Cost.** None.
