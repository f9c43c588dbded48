# The cost of relays, controllers, coordinators and aggregators

## The problem

In `drills/fleet.toml` with 2 million devices, these four roles took half of the servers' time. The aim was to halve three rows against 0.4 (1d9787c). **All three were missed.**

Nanoseconds of CPU a reading on 32 idle EPYC vCPUs, three runs each, alternately with 0.4. At this size 100 ns is one core.

| | 0.4 | With the census (33f90574) | 0.4 again | With the changes below, but the last | Over 0.4 |
|---|---|---|---|---|---|
| Relay | 140, 141, 140 | 177, 184, 170 | 153, 144, 146 | 123, 124, 126 | 0.84 |
| Controller | 103, 107, 108 | 94, 95, 84 | 117, 109, 112 | 58, 60, 61 | 0.53 |
| Coordinator | 37, 36, 35 | 25, 31, 30 | 41, 38, 39 | 15, 15, 16 | 0.66 for the two |
| Aggregator | 43, 44, 44 | 61, 61, 54 | 46, 44, 45 | 40, 39, 40 | |

All runs were safe and live. Those of the newer code were void, with the simulator 13 to 22 ms late, and so were three of 0.4's. So they say nothing about the loop.

The drill flatters the gain. For its first 20 s, 0.4's relays ask coordinators for seats. After that they take 115 ns, so a relay with the census costs a little more than one did without.

## The roofline

No role is short of arithmetic. On these VMs a load that misses the caches takes about 200 ns, and a thread that sleeps for 10 ms wakes to cold caches.
A controller spent 200 ns on a vote of a few dozen instructions. So the cost goes with the pages touched, the datagrams and the wake-ups.

A vote is a datagram, and 12 regions send 300,000 a second. A C program that only calls `recvmmsg` every 10 ms, for 75,000 a second, took in three runs:

| | ns a datagram |
|---|---|
| As the relay does | 939 to 1,060 |
| Into slots of 64 bytes, not 66 kB | 889 to 975 |
| That, 256 at a time | 976 to 1,022 |
| Every 2 ms, not counting the wake-ups | 808 to 920 |
| Without the time of arrival, which the estimator needs | 791 to 832 |
| Into small slots, without that, the source or GRO | 721 to 781 |

That is 30 ns a reading on a quiet machine. Commands take 12 more, all in the kernel. In the drill, 90 of a relay's 124 ns are the kernel's, so even a relay that did nothing itself would miss its target of 73.
Only fewer datagrams, or a way round the socket layer, can reach it.

## What each change gained

Thousandths of a core for all nodes of a role, with the same cluster and 400,000 devices on 12 cores. These are single runs on a busy machine, which differ by about a tenth.
Where several changes were in one build, the parts are their functions' shares in `perf`, times the role's total.

| Change | Part | Before | After |
|---|---|---|---|
| A relay learns seats from its partner's claims | Coordinators | 283 | 114 |
| | Relays' threads for links and other nodes | 176 | 63 |
| A peer's urgent messages share datagrams, padded to one length, so they leave as one run | Aggregators' main thread | 214 | 160 |
| | Controllers' `recvmmsg` | 26 | 9 |
| | Relays' `sendmmsg`, with welcomes sorted by address too | 220 | 175 |
| Members' rows in the order of their phases, and larger batches on standbys | Controllers, taking votes | 180 | 55 |
| The same table on relays, with each voter's key, term and last window | Relays, checking votes without the cipher | 145 | 40 |
| A vote that agrees with the last command is no news | Wake-ups of relays' reception, a second | 1,614 | 888 |
| | One relay in the second of a step, beyond its usual, in the large drill against 0.4 | 60 to 120 | 10 to 35 |
| Aggregators pass loads on unread | Their main thread | 160 | 101 |
| `status` looks at pairs of relays, and not at each feeder for each site | Its thread | 19 | 6 |
| A stream adds up only the windows whose doubts have changed | The API's thread | 77 | 71 |
| The census in flat tables without allocations | Controllers, taking and settling returns | 109 | 28 |
| Claims are decoded only if their bytes have changed, and a list of loads only once | Share of a controller's time in decoding those, the second in a smaller drill | 14% | 4% |

Registers are also swept only when a ticket is due to run out, and hellos are prefetched. Neither was measured by itself.

What is left is flat. A controller with three regions spends 19% in waking and 10% in sending probes and leases, whose pace sets the takeover. Votes take 15%, and returns 11%.
An aggregator spends a third on the drill's own questions, a quarter on its streams from other nodes, and 8% on saving the command log five times a second.

## The price

On four cores of their own, two runs each:

| Drill | Before | After |
|---|---|---|
| `steady`, loop p99 in ms | 61.6 and 59.4 in 0.4 | 59.6, and 66.0 in a void run |
| `pause`, takeover in ms | 222 and 213 in 33f90574 | 228 and 217. It varies by the 20 ms between renewals |
| `meters`, loop p99 in ms. All are void | 73.4 and 66.5 in 33f90574 | 66.9 and 69.7 |
| `fast-liars`, `loud-liar` | Not run | All pass |

The estimator's rule is unchanged. Loads no longer wait up to 50 ms to be merged. While a feeder moves, a controller now always gets both gateways' loads, where it did about half of the time. It already had to choose between them.

## A bug on the way

A relay read 64 votes, sent the digest that was due, and only then read the other 700 of its round. The digest claimed to have all votes so far, so for 10 ms controllers counted the rest as missing.
Missing votes count against a move, so that could only delay small steps and ramps. A round now reads until no vote waits.

## What failed, and what was not tried

- **Wrong guess: idle steering.** It was the largest part in 0.4. Since the census, taking stock of all feeders is 1% of a controller, so skipping the idle ones was not built.
- **Wrong guess: streams.** Adding up 50 windows for each event looked like their cost. The few windows that have really changed cost nearly as much, since their rows are cold.
- **One sort of the schedule in place of three** would save about 3% of a controller (e281319b, undone in 1e799e06). Two seeded tests of the estimator then failed, one of them about liars.
  The likely cause is that members which are due together were left in the order of their phases, and so of their delays. That was not proven, and the former order is back.
- **Calm votes in every other window** would halve the relay's largest cost. It is 2,500 members for every change under 25 mHz, with worse odds against liars, so it was not built.
- **Bundling votes** in a concentrator needs a wait of 16 ms for each further vote, and the estimator counts a late vote as missing.
- **Neighbours that choose the same relay** (f25fe2d5) were to halve the datagrams of hellos. One held 7.6 hellos in place of 6.4, which is under 1% of what a relay receives. That is not worth a rule in firmware.
- **Rarer hellos** loosen a device's bound on the relays' clocks, which drift takes from each command's life.
- **Gateways that send loads straight to controllers** would spare the aggregators 7% more. But a controller would have one way to hear each gateway, and be woken by all of them.

## With 2,400 feeders

With 2 million devices in `worst-day`, three controllers took 0.64 cores in calm, on Zen 4 and without LTO. The guess was waking and small datagrams, but the kernel had only 13%. The cost goes with the feeders:
each controller takes 48,000 returns a second. By `perf`, the census took about 16%, `memmove` 9%, the estimator 16%, and decoding 10%.

| Change | What it spares |
|---|---|
| A return is taken in place, and its rolls are noted only if they have changed | Three copies of the claims, and two look-ups in a tree |
| Settling and steering borrow the claims | Most of their copies for each feeder |
| A list of loads is dated by its first two numbers | Decoding a whole load of each list, though most lists are dropped |
| Encoded claims have room for 128 bytes, and are decoded where they lie | Allocations |

**Their gain was not measured, and the aim of half is not met by any estimate.** They touch about a fifth of the profile. Of four alternating runs with 160,000 devices, one never became steady and three were void, with up to 40 s of steal.

| Not built | Why |
|---|---|
| A standby at ease takes only every second round of returns | It would save up to a sixth. But its first command after a handover could count fewer tickets than the holder's last, and those devices would fall to their default |
| Fewer calm votes | They are 89,000 of about 140,000 small datagrams a second with 4 million devices, by arithmetic. Two thirds are of the 940 members that never rest, whose number sets the odds against liars |
| Hellos that wait 8 ms in calm | It would save about 6% of those datagrams. A device takes the wait for its link's, which blurs the order of a fan-out and its claim to a long ticket |
