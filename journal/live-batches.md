# Live readings in batches

## The problem

Five readings cost the cipher as much as one. A prototype that always sent five took a gateway from 321 to 174 ns a reading, and the aim was three times the readings of 0.4 for each server CPU-second.
**That was missed. Behind concentrators batches gained nothing, and for direct devices about a fifth of a gateway's time.**

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| Who tells devices? | A bit in the ack. The gateway knows the setting, the limit and the load, and batches end by themselves when acks do | The command, which would need a list of exempt feeders |
| Which frame? | A new one of 62 bytes, with its newest reading's header. A replay is shed by one bit of the ledger | The batch of retries, whose times are encrypted. A flood of replays would have to be opened |
| How do limits stay quick? | A change of power, state or edition is sent at once, and the load sums each seat's newest reading. A feeder stops batching above 80% of its limit | Exempting small feeders. The load is no sample, so size doesn't matter |
| When is a gateway silent? | 1 s after a batch was sent | 2.4 s after the last ack, which would slow every failover |
| When is a window shown? | 0.8 s later, by the region's setting and for 3 s after it is turned off. A silent gateway's doubt reaches as much further back | A word of each gateway, which is a new message |

Devices with slow meters don't batch, since controllers time their silence by their last reading.

## The figures

`drills/fleet.toml` with 2 million devices, cut to 12 s and one frequency event, ran on 32 EPYC cores. The builds took turns, three times each. Times are ns a reading, and include the start.

| | Gateway | All servers | Frames in the busiest second | Ack p99, ms | Window age p99, ms | Verdict |
|---|---|---|---|---|---|---|
| 0.4 | 319 to 327 | 669 to 677 | 10.1 million | 516 to 522 | 697 to 828 | Passes |
| 5ac19a34 | 313 to 324 | 520 to 538 | 10.1 million | 897 to 901 | 677 to 713 | Passes |
| That, with batches | 302 to 316 | 516 to 540 | 4.3 million | 1,278 to 1,286 | 1,427 to 1,448 | Void: the simulator was 7 to 9 ms late |

So it is 1.3 times 0.4 with batches or without. The other roles took over 200 ns, so three times would have left the gateways next to nothing.

With 8,000 direct devices on four cores of a busy Xeon, a gateway took 2,970 to 3,170 ns with batches, and 3,930 to 4,310 without, in three runs each.
All six had a late step. Four were void, and two with batches failed, at 104 and 125 ms. b798bb20 was void and late in two runs of three there, so the machine is the likely cause, but that was not shown.

`drills/batches.toml` passed in its one run, with a loop p99 of 60 ms and feeders over their limits for 0.4 s. Through its failover the ack p99 was 2.0 s and the window age p99 2.5 s, against 1.4 and 1.9 s in a void run without batches.

## Why it gains so little

The gateways of 240,000 batching devices had this profile, at 242 ns a reading. No profile without batches was taken beside it, so the causes below are inferred.

| Part | Share |
|---|---|
| Kernel | 28% |
| `take_slot`, and unpacking batches for it | 15% |
| The cipher, acks included | 10% |
| Encoding planes | 7% |
| Acks and summaries | 6% |
| Loads | 3% |

- The cipher's share has fallen from a third, as intended.
- Meter noise of 21 W passes for a change in about one reading of eleven, and a frequency event changes every battery. The prototype sent nothing early.
- A concentrator's bundle leaves as often as before, now with two trains, and with 12 frames in a datagram where there were 28. So the kernel has no fewer wake-ups.
- A commit has seven sparse windows in place of three, and planes cost by the seat.
- A run of batches is sorted by window into short runs, which nothing prefetches for.

The next things to try are to take a batch's readings in one visit of its seat, and to let bundles of batches linger longer. The simulator also keeps only six readings beside a device, and a batching one holds up to eight.

## A wrong start

The first drill of batches broke no promise, and had sent no batch. The gateway sized the default limit by headcounts that only aggregators get, so every feeder seemed to be at its limit.
The simulation's test found it, since it counts the batches.
