# restarting-relays-revert-devices

**Open. Found by** an outside test of 0.6.0.

**Shows:** each of two relays crashes every 2.4 s, in turn. From about 35 s on, 88 to 271 of 12,000 devices revert. Three restarts of each give none, and so do 60 of one relay.

**Cause, a guess:** each start opens a roll, and a command names 24. A device whose last two tickets are both of dropped rolls is uncounted.

| Idea, by reading | What stands in the way |
|---|---|
| A restarted relay continues its roll | Its partner may have missed the last numbers. Giving those again would count a device whose claim is lost |
| Shorter tickets while a feeder has many rolls | Up to eight times the hellos, for relays that keep crashing. Not tried |

**Test:** the case, which needs four idle cores.
