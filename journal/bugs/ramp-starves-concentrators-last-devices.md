# ramp-starves-concentrators-last-devices

**Fixed. Found by** a tester of busy links, on 0.6.0.

**Showed:** a concentrator had 2,000 devices on a link of 50 Mbit/s, so a fan-out took 85 ms. In a ramp of the frequency, with no fault, the last devices got no command for 3.8 to 7.3 s, and reverted at the depth of the event.

**Cause:** a newer command ended the unfinished fan-out, and began again at the first link. In a ramp, commands come every 20 to 30 ms.

**Fix:** links that still wait keep their places, and get the newer command. The others queue behind them. Relays have long done the same.

**Cost:** when a command overtakes another, the slowest links wait for the rest of one fan-out.

**Left, by reading:** welcomes wait while any fan-out is under way, until their batch is full. At 20 Mbit/s, one run reverted the last devices even in calm, and the manual names no least speed for that link.

**Tests:** `commands_that_come_faster_than_they_can_be_sent_reach_every_link_in_turn`, and the case.
