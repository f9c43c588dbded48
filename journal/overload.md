# Overload, slow disks, and how many copies

Where no commit is named, figures are from one 32-vCPU EPYC VM at 50a1e86, which has a switch for each alternative. The next
commit removes them. That host was noisy, and its storm and heatwave runs were void from simulator lag, so compare rows with
each other and not with `docs/performance.md`.

## Two copies, or any two of three

With two copies, one slow disk delays every ack of the feeders that it holds. With three, the fastest two can answer.
450,000 devices on three gateways for 10 s, with one gateway's fsync at 500 ms for 5 s. Three runs each, alternately:

| | Ack p99, ms | Window age p99, ms | Million readings a CPU-second | Stored |
|---|---|---|---|---|
| **Two copies** | 1,262, 1,286, 1,262 | 1,515, 1,314, 1,319 | 2.22, 2.22, 2.28 | 2 × |
| Two of three | 573, 623, 614 | 705, 712, 708 | 2.12, 1.94, 2.28 | 3 × |

Two of three halves the tail, and I had expected it to cost much more CPU than it does: a copy only fsyncs a block, and
never decodes it. What it costs is half as much disk and traffic again, for good, which is 5 TB a day at full size.
Nothing waits on an ack but the device's backlog, and commands never do. So two copies stay. An operator who needs
windows within a second through a sick disk would want the other choice.

## Credits

`storm.toml`, one run each.

| | Worst edge p99, ms | Ack p99, s | Drain, s | Simulator lag p99, ms | Largest server, MB |
|---|---|---|---|---|---|
| As built | 93 | 7.5 | 4.6 | 8.5 | 231 |
| No credits or quotas | 87 | 4.1 | 6.7 | 11.5 | 294 |
| Fixed placement | 93 | 7.8 | 2.2 | 10.2 | 254 |

This was a surprise: credits earn nothing for the loop, which sentinels carry, and they make the acks of the drill's
backlog *later*. Most of that backlog is duplicates whose acks were dropped, and a gateway under a flood can't tell them
from the flood's own duplicates, so it rations both. Without quotas the kernel's receive buffer does the shedding, blindly.

That drill floods from every device alike, and credits are for the other case. In `flooding-feeder.toml` one feeder of 8,000
devices sends 12 million frames a second beside 99 quiet ones, on two gateways. 1b1222b has the switch. One run each:

| CPU for both gateways | | Quiet feeders' ack p99, ms | Over 700 ms | Duplicates opened a second |
|---|---|---|---|---|
| One core | As built | 512 | 0.4% | 0.4 million |
| | No credits or quotas | 524 | 0.8% | 5.3 million |
| One core, shared with a busy loop | As built | 535 | 0.8% | 0.1 to 0.3 million |
| | No credits or quotas | 2,867 | 20% | 2.4 to 2.6 million |

Without a flood the quiet p99 is about 500 ms. So credits earn nothing while a gateway has time to open the whole flood, and
keep the quiet feeders' share once it hasn't. They stay. The first two rows are the same switch on 8cc5e8b.

## The kernel's blind shedding

In 0.1.0 "live readings first" held only past the socket: in the storm the kernel dropped about 450,000 datagrams a second over three
gateways, and 8% of live readings waited for a retry. To study it I flooded two gateways of 400,000 devices each tenfold, for 9 s, on a
shared Xeon. Drops are the machine's own counter, so other work on it may have added some. One run each, all void by simulator lag.

| | Arrivals dropped | Ack p99, s | Window age p99, s | Simulator lag p99, ms |
|---|---|---|---|---|
| One socket | 26% | 6.0 | 4.9 | 60 |
| Eight sockets | 26% | 3.1 | 1.9 | 7 |
| **Eight, and only new readings while a queue stands** | 2.7% | 1.4 | 1.3 | 9 |

I first blamed the buffer, which holds 10 ms of such a flood, because the gateway used only 1.1 cores. Eight buffers did not
lower the share dropped. The main thread was saturated after all, and the profile said with what: 2.7 million decryptions a second
that were not live readings, all within their quotas, and a fifth of its time on routes for joins. A fixed budget can't be right on
every machine. So the signal is now the queue itself, as in CoDel: once a socket has not been emptied for 15 ms, duplicates and
most joins are dropped by their headers. They get whatever time is left. The eight sockets stay, because they confine one flooding
concentrator to one buffer, and multiply the 200 kB that an untuned kernel allows.

Receiving on a second thread would by the profile have bought a third more, and was not built.

## Moving feeders off a slow disk

`heatwave.toml`, where one of four busy gateways gets a 500 ms fsync for 6 s.

| | Worst edge p99, ms | Ack p99, s | Drain, s | Most frames offered a second |
|---|---|---|---|---|
| Evacuate it after 0.9 s | 113 | 8.8 | 12.5 | 32 million |
| Fixed placement | 63 | 1.4 | 2.9 | 17 million |

The cure was worse than the disease. Evacuation put a third more load on three gateways that were two thirds busy, made
them copy the history as well, and the devices' retries did the rest. Five seconds later the feeders moved back. So 0.1.0
left a slow disk only if the others would stay under 60% busy, or if its commits took 2 s.

Once moves cost no retries and late acks caused none, that was worth trying again. Three runs each, on a quiet 32-core EPYC VM. The
disk is slow from 12 to 18 s.

| The others may become | It is left at, s | Overdue until, s | Ack p99, s | Window age p99, s | Drain, s |
|---|---|---|---|---|---|
| 60% busy (65229d4) | 17.8, 16.8, 17.0 | 19.7, 18.8, 19.7 | 1.42, 1.34, 1.35 | 1.51, 1.50, 1.50 | 3.0, 2.9, 2.7 |
| **80% busy** (5dd2437) | 13.5, 13.4, 13.8 | 16.1, 16.3, 16.2 | 1.33, 1.17, 1.20 | 1.32, 1.31, 1.31 | 2.4, 3.0, 2.5 |

At 60% the gateways hovered about the limit, and evacuated just before the disk recovered. At 80% all 240 of its feeders leave
within 2 s, and every edge stayed within 15 ms of the floor. The drain is counted from the heat's end at 22 s, and has nothing to do with the disk.

## Repairs that fed an overload

On separate machines with 1 Gbit links, a flood ended and the cluster did not recover: 15.7 million readings were unacked
after 40 s. Four things fed each other. Up to 8 MB of repair pages queued ahead of commits on one stream. Late commits
looked like a cut, so feeders moved, and each move started a repair. Blocks that a gateway already held were searched for
in its log. And devices greeted their relays twice a second for as long as no command came. Repair pages are now 256 kB, two at a
time, which paces them by the round trip. The same run then passed, and drained in 8.9 s.

## Retries that fed an overload

A heatwave on a starved machine never drained. A quarter of a heatwave, 300,000 devices, was starved in several ways, with the
gateways' counters read every 2 s. These were single runs, at about 07f3d2c.

| Starved | Outcome |
|---|---|
| Four gateways on one core throughout | They accept 3 to 4 million readings a second, and work the backlog off at that rate |
| Everything on two cores for 13 s | Normal 4 s after the cores return |
| Everything on three cores throughout | **Collapse.** The heat ends at 12 s. At 40 s gateways are a third busy, and take 1.4 million duplicates a second and nothing new |

I had suspected moves, repairs and joins. The collapse had three feeders moved, and few joins. The loop was in the devices: once
acks are 1.2 s late, every reading is resent, and every duplicate earns an ack of its own that joins the queue. The queue was the
simulator's, but a concentrator's or a link's would do. Credits can't help, because a gateway with time to spare grants the most.

So a device now resends a reading only when one sent after it has been acked, as TCP's RACK does (RFC 8985). That needs no new
state and no estimate of the round trip: the backlog already has each reading's verdict and the time of its sending. A timer that
follows the measured delay was the other choice, but an ack doesn't say which sending it answers, so in a collapse it would
measure the retries.

`late-acks.toml` isolates the loop, with acks 2.5 s late for 11 s. For 2.1 million readings, the timer offered 5.5 million
frames and the new rule (65229d4) 2.9 million. The three-core run then drained in 5.7 s. That alone proves little: the simulator had
become faster meanwhile, and the old rule drained there too. Two cores can't carry even the normal load. There the old
rule made up to 0.7 million duplicates a second and the new one 0.2, and both drained within 6 s of the last sample.

The audit found one more way to do work and ack nothing. A commit was given up after 4 s, so with an fsync of 5 s and no other
gateway to go to, none ever landed. Now it is given up that soon only if a later one has been answered, or too many acks wait.

[moves.md](moves.md) covers the last few readings of a drain.

## A flood made every device a suspect

`storm.toml` stopped draining: 8.3 million readings were unacked at the end. The suspects were the new back-off for a full link, and CPU. The gateways' counters, read
every 3 s, showed neither. Thirty seconds after the flood each still dropped 300 reads a second.

Those were look-ups for cloned devices. A duplicate of a live reading made its seat a suspect, and a suspect's retries were acked only once the log had confirmed them. A flood replays
live readings of every seat. Each commit then asked for a look-up, which hashed every row of its blocks, and the queue of 2,048 stayed full. The devices that went unacked
looked for another gateway, so the coordinators took three healthy ones for deaf, in turn. At an eighth of the size the queue kept up, and the drill passed.

| Option | Verdict |
|---|---|
| Ack on trust while the queue is full | A flood would switch the check off |
| Look up every duplicate | Exact, but it decodes about two blocks for each one written, and delays every retry's ack by a commit |
| **Remember a byte of each live frame, and act only on an authentic frame that differs** (810444c) | A replay or a forgery proves nothing, and the state "suspected" goes |

A look-up also searches the sorted rows now. While checking this, one run of five acked a clone's reading that was not saved: the two devices had each won a slot in
one commit, and one ack went to the last address. A shared seat's acks now go to each sender.

With 930,000 devices, on a machine at three times its capacity, no read was dropped afterwards and every reading was acked. Two runs at full size on that machine ended with 125 million unacked.
A drill of that size ranks its gateways last, and they got a tenth of a core each, against 1.3 in the run that showed the cause. So those two prove nothing either way.
