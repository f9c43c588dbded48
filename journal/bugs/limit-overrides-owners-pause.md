# limit-overrides-owners-pause

**Found by** an outside test of 0.6.0.

**Shown.** The owner's schedule dropped to 0 A during an order. The car drew 7,590 W, and the region said that it delivered 3,450 W.

**Cause.** The highest level wins, and not the lowest current.

**Fix.** The agent reads `GetCompositeSchedule` before each limit and every 2 s under one, and sends a limit only for seconds in which it is the lower.

**Test.** The case of this name.

**Cost.** A charger without that call only reports. A limit that the owner sets during an order holds up to 3 s late.
