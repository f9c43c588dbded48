# A cheaper edge, and why the whole fleet doesn't start

## The problem

`fleet.toml` with 2 million devices was void in six runs of six, with a lag of 5.5 to 8.2 ms, all at edges. With 4 million it never
became steady. The aims were 4 million on 32 cores, and 0.54 of 0.4.0's simulator time for a reading.

**Both are missed.** Half the fleet has passed, in the one run that was made. The simulator takes 0.91 of 0.4.0's time.

"Large" below is 32 virtual cores of Zen 3 that ran nothing else. Two of them seem to share a real core: a loop takes 1.7 times as long when
all are busy. "Small" is 333,000 devices with their servers, on four virtual cores of a Zen 5 machine whose other cores were compiling.
One binary's cost varied by a tenth there, and the host sometimes took the cores away, so only shares of a profile compare well.

## The roofline

At 4 million, 32 cores have 1,600 ns for each reading, servers included. An edge gives each thread 125,000 commands, and 55% of those
come off their links within 5 ms. So a command may take about 140 ns before most are 5 ms late. It took 230.

A command touched 450 bytes, and wrote most of them. That is 1.8 GB each way for an edge, or over 20 ms at a guessed 80 GB/s. No counters
were available to confirm that limit. Between edges the limit is instructions, which callgrind counted with 2,000 devices, halfway through this work:

| Instructions | |
|---|---|
| A sample | 1,230: recorder 290, library 280, meter and appliance 250, link and bundle 190, the rest 220 |
| A reading's share of an ack, with two readings to each | 850 |
| One AEGIS seal or opening | 450 |
| A command, and its fan-out | At most 920, and 170 |

No line has more than 4% of a sample. Huge pages already covered 97% of the memory, so TLB misses were a wrong suspect.

## What changed

The gains are from single profiles of the small fleet, in ns a reading.

| Change | Its own gain |
|---|---|
| Stops, tickets' worths and headroom lie with the cold state. A feeder's limit is looked up once (`Terms`). The order is changed in place. The recorder counts a streak of like devices together | Renewals went from 49 to between 33 and 41. A command touches 360 bytes. A real-clock one still takes about 104 ns of the small machine's time |
| The search for a clock starts where it usually is | **None that I can show** |
| Before a step, renewals wait as usual, and idle time works them off. They had been put on the real clock | Real-clock commands with two edges fell from 1.78 to 1.23 million. Each edge had had two bursts, and the first was as late as the second |
| A second renewal may wait 255 ms behind the first, not 127 | Up to a third of the fleet had got it on the real clock after an edge. 1.23 became 1.14 million |
| An ack that saves the oldest readings takes one pass | Acks went from 68 to 49, but that includes having half as many. Not measured apart |
| A level frequency is remembered, and three smaller trims | A sample went from 131 to 117, which is within the noise |
| A batching device's contacts are prefetched; sockets forbid fragments, which spares the kernel's table of ids | Not measured. The table had 2 to 3% of a direct fleet's profile |

Three alternate pairs of the small fleet then took 573, 519 and 551 ns, against 590, 606 and 604 for 0.4.0. Their lags were 2.2, 2.2 and 2.3 ms, against
2.6, 3.0 and 3.9. Rarer acks and resting voters are part of that. The time outside the kernel is no less than 0.4.0's.

On the large machine, half the fleet passed with 931 ns a reading and a lag of 3.65 ms. Its edges took 80, 70, 69, 65, 70 and 69 ms.

## Why larger fleets don't start

**It is not the steady cost.** In that run the machine was 65% idle, and the simulator took 8.6 cores. Yet with 3 million devices it took 24
cores and stalled at 2.5 million attached, and with 4 million at 2.6 to 3.1. Its log then showed 10 million commands a second on the real clock, which is every renewal.
Reading the code gave two causes:

- A growing region lowers its quota of voters again and again, and a command with another quota was no renewal.
- A device stopped napping after 1 s without an ack, and calm acks now take up to 0.9 s. The gateways rank last, so a busy simulator delays
  them, which wakes its devices, which makes it busier.

Now a lower quota renews, and a device naps for the 3 s in which it asks only gateways. With 150,000 devices and all gateways paused for 2 s, real-clock
commands fell from 1.85 to 0.80 million, at the same cost for a reading (951 and 937 ns). **The large fleets were not run again,** so the causes are not confirmed.

One pair had the whole fleet's density, with 1.5 million devices and two edges on 12 cores of the small machine. Both took 530 ns a reading, and their loops 66 ms.
The build before these two changes was late for 2 s while attaching, with up to 4.6 million commands a second on the real clock, recovered, and passed with a lag of 2.85 ms.
The build after them showed no such stall, but **was void at 5.85 ms.** In two of its four regions a renewal came 3 to 5 ms before the edge's command, which doubled their burst.
So expect the whole fleet to be near the limit on Zen 5, and over it on Zen 3.

## Direct fleets

They were void because of the drill's ranks. Relays went first, and in a swing they fill every core. With 60,000 devices on 12 cores, ranking the relays last took the
lag from 96 to 1.9 ms, and the loop from 495 to 146. `direct-large.toml` then had a lag of 2.1 ms on the large machine, and failed on its own account.

A direct reading still takes the simulator 12 to 16 µs. The kernel has 88% of that, and each datagram needs a source of its own, so none can share a call's work.

## Not built

- **Applying an edge's commands later, as of their arrival.** It would end the burst, and hide the simulator's lateness from the loop time.
- **A second, columnar path for homes without faults.** It might save 500 of a sample's instructions, or a tenth of the whole, and would state the appliance, link and recorder twice.
- **Other scheduling classes.** Gateways under `SCHED_IDLE`, and a short slice for the simulator, each had one small run while the host was too busy to compare them.
- **Waking every 2 ms.** It might save 5%, and would use up half a millisecond of the 5.
