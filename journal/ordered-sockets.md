# Sockets in order

## The problem

A gateway read eight sockets in turn. Offered more new readings than it could take, it kept all eight buffers full, so every reading waited for over 1 s. With a capacity of 3.9 million a second, a3ccbe98 acked 2.0 million on time when offered 5,
and at most 0.25 million when offered 10 or 22.5.

**The roofline** is the capacity: the kernel drops the rest at no cost to the thread. To reach it, the thread must read only what it can ack on time, and for whole feeders, since much of a commit's cost is for each feeder.

## What was tried

A prototype read a socket only when those before it were empty, and acked 81 and 105% of the capacity on time. Its last sockets got nothing, for good.

Each row is one run of `nordlicht load`, with three gateways on one core of an EPYC (Zen 4) that was busy with builds. The same calm fleet took 42 to 74% of the core from one run to the next, so each row has the capacity that was measured just before it.
Figures are million readings a second, of 20 million offered.

| Design | Capacity | Acked | Within 1 s | p99, s |
|---|---|---|---|---|
| 8 sockets in order. It was kept at first, but turning every 2 s, and not every 10 as here | 3.6 | 3.2 | 2.0 | 10.2 |
| 32 sockets, every 4 s. A swamped gateway drops what has waited for 100 ms, and thin commits no longer wait | 4.0 | 4.0 | 2.7 | 1.8 |
| Also, it finishes commits and acks before it reads more | 3.1 | 3.1 | 2.8 | 1.2 |
| The same, dropping after 200 ms. The generator was late | 3.3 | 2.8 | 2.5 | 1.3 |
| The same, with acks that may wait for the next commit | 2.8 | 2.8 | 2.4 | 1.5 |
| The same, with an order that never turns | 3.7 | 3.7 | 3.6 | 1.1 |
| The third row again, on a busier machine, with the capacity measured a minute earlier | 3.3 | 2.5 | 2.2 | 1.5 |

**The aim of 90% was missed.** The first design had 22% in its one run, on 0.4 of a core and before the backlog's lane, and 88 of about 480 feeders had no ack on time. The third row's design had 91 and 66%.

**That design collapsed the worst day, and was reverted.** With 4 million devices on a Zen 3, whose gateways were short of cores, it left 66 million readings unacked and never drained, where the builds before and after left none. That was one run, and its cause was not traced.
A gateway that merely lacks a core looks swamped, and probably turned readings that it could have acked late into a backlog. The code is in "Have a swamped gateway drop what has waited and finish what it has taken, with 32 sockets".
A narrower form, "Order the sockets and drop what has waited only once they have overflowed", passed the simulation, was never timed on real processes, and was reverted with it. What these designs taught:

- **The last socket that is reached stays full.** With eight it had a third of the capacity, and all of that was late. Each turn of the order also brought a buffer of readings that were 10 s old, which were opened one by one.
  More sockets make that share small, and dropping from the head by the kernel's time of arrival makes it useful. Shrinking that socket's buffer instead would have dropped new readings and kept old ones after a mere stall.
- **Equal time for sockets and commits was wrong.** Commits, copies and acks are over half of the work, so they queued instead.
- **Turning costs goodput.** A seat that has just fallen silent is looked at ten times a second for 6.5 s. An order that turns by an eighth every 2 s keeps more seats in that state than are served.
- **Strict order gives a flood from one source the whole gateway.** So a socket with over a quarter of all arrivals, read or dropped, comes last in seven reads of eight.
- **Reads are bounded in bytes,** at 128 KiB. The prototype's eight slots would have been eight datagrams for direct devices. Helper threads get 1 MiB from the same code. They stay, since they [drained a heatwave](gateway-speed.md#threads) three times as fast.
- **Swamped is too early.** With all this after 0.5 s of queueing, the simulation's live readings stayed late for 12.6 s after a pause, since a gateway that would have caught up starved its sockets instead.
  The narrower form began only once the sockets also overflowed, and read them in turn until then.

## The second try

The revert was a mistake: the only worst day that has passed had the narrower form, and the 8 sockets acked 6 to 9% of the capacity on time in three runs. So the narrower form is back, with three changes.

- **A loss need not be an overflow.** The buffers hold over a second of readings, and older ones are shed as late. So a mild overload may never overflow, and has every reading late. A datagram that has waited for 900 ms now counts as a loss too.
- **A flood lasts until nothing has been lost for 0.5 s.** Dropping empties the sockets, which had ended it at once.
- **It drops after 200 ms,** since one beat can take 100.

Until it loses readings, a gateway reads in turn. Late acks for all devices cost less than none for some, which then join, greet and retry. That is my reading of the one collapse, and it was not traced.

These are single runs with a turn of 1 s, on a Zen 4 whose host withheld about a tenth of the core. The order alone doesn't reach the aim:

| Offered, million a second | 2.9 | 3.3 | 3.9 | 19.3 | 17.5, in a second run |
|---|---|---|---|---|---|
| Acked | 2.9 | 2.9 | 2.1 | 2.3 | 2.3 |
| Within 1 s | 2.8 | 2.5 | 2.0 | 1.2 | 1.5 |

No feeder was starved in a whole round, and the largest server took 0.86 GB. The profile led to [placing unheard seats together](unheard-seats.md).

With that, three runs of each build in turns gave these figures, **at a load of only 38 to 57%.** The processor and the time that its host withheld were not noted.

| | 8 sockets | 32 sockets, and the seats placed together |
|---|---|---|
| Ten times the devices: million readings a second on time | 1.9 to 2.7 | 4.4 to 4.6, with 480 to 530 MB in the largest server |
| Ten times the frames, unmarked: live readings on time | 71 to 86% | 100% |

The second row is owed to shedding a feeder's unmarked replays by their header, which came with the same commits.

## The simulation with 32 sockets

"Give the simulated gateway the driver's sockets and their order" was reverted. A simulated gateway has ten sources, so one feeder's turn is a tenth of its traffic and has a tenth of its buffer. One seed each:

| Simulated sockets | Pause: live again | Surge: goodput, live again | Tenfold copies of each frame: goodput |
|---|---|---|---|
| One queue, with the dropping | 0.2 s | 83%, 0.8 s | 69% |
| One for each source, in turn, with nothing else changed | 17.8 s | 95%, 1.2 s | 69% |
| One for each source, with the whole design | 17.8 s | 99%, not within 8 s | 46%, and no recovery |

The second row fails without any of this design, probably for the model's coarseness. **The third is a warning that was not followed up:** with devices that retry, strict order may prolong a flood's aftermath.
The simulation keeps its one queue, and so does not test the order.
