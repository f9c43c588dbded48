# Fewer wakings, and the order of a step's copies

## The problem

With a million devices in `fleet`, relays and controllers take 245 ns a reading, which is over a third of all servers. The aim was half of that. The loop's p99 with 4 million is 76 ms in calm, and the aim was 70.
[Earlier profiles](relay-cost.md) blamed wakings and small datagrams.

**The cost is not halved. Controllers gained about 5%, and relays nothing.** A step gained about 1 ms.

## Where it goes

All four relays and all three controllers, over 10 s with two steps, on 32 cores of a Zen 3. These are the medians of three runs of a9d61909.

| Thread | Wakings a second | Thousandths of a core | µs a waking |
|---|---|---|---|
| Relays: hellos and the census | 431 | 316 | 730 |
| Relays: votes | 857 | 242 | 280 |
| Relays: commands | 83 | 109 | 1,300 |
| Relays: streams | 973 | 89 | 90 |
| Relays: other nodes | 767 | 54 | 70 |
| Controllers: the main thread | 1,512 | 477 | 320 |

## The roofline

A waking that does next to nothing costs about 60 µs, as the last two rows of the relays show. So all 4,600 are under a quarter of the 1.3 cores. What the protocol fixes is more:

| Part | A second | Each | Cores |
|---|---|---|---|
| Votes read from the kernel | 89,000 in calm | 1 to 2 µs | 0.1 to 0.2 |
| Commands to concentrators | 15,000 | 7 µs | 0.1 |
| Wakings for digests, probes, leases and hellos | About 2,300 | 60 µs | 0.14 |

That is a third of today's cost before any vote is checked or any hello answered. The rest is flat: no function has over 5% of a controller, or 3% of a relay. So half needs fewer votes or fewer standbys, and both are what safety rests on.

## Changes

| Change | Before | After |
|---|---|---|
| Returns, loads and the holder's word don't wake a controller, and its leases are renewed with its probes. Wakings a second | 1,528, 1,509, 1,512 | 1,047, 1,024, 1,021 |
| Controllers, ns a reading | 91, 92, 96 | 89, 85, 88 |
| Relays, which no change was meant to move | 149, 154, 159 | 156, 148, 154 |
| A step goes to every region's first concentrators before any second ones. Mean p99 of four steps, ms | 64.2, 64.2, 64.2 | 63.4, 62.8, 63.5 |
| The worst of those steps | 64.5, 64.8, 65.1 | 65.9, 63.6, 65.1 |

The runs took turns, and the host withheld 1 to 4 s of each. All changes were in one build. The first two were not measured apart, and only the third can touch a step's copies.

A relay has 1,200 concentrators, at 7 µs each. It served one region's first and second ones before the next region's first, so the last region waited 8 ms, and now waits 4. I expected 3 ms at p99 and got 1, probably since the regions' steps are proven some milliseconds apart anyway.

A waking datagram can now overtake hundreds that wait, as a digest does a round of returns. One window of 128 counters would have refused those as replays, so each kind has its own.
Coordinators had the two sockets already, and now get bursts merged too, as controllers must.

**The price:** a load reaches its controller up to 10 ms later, or 20 without votes.

## The rest of a step

| Part | ms | How it is known |
|---|---|---|
| The proof | 16 to 19 | The estimator's model. Fibre's 55% can't lead by 5 √n alone, so it waits for cable's votes, which take 11 to 17 ms |
| The way down, at p99 | 38 | A mobile link |
| All else, with a million devices | About 7 | What is left of 63 |
| More with 4 million | 4 to 13 | Relays and controllers do the same for a step at either size, so that is the simulator's visits and the wait for cores |

On separate machines, steps took 15 ms longer for 3 s after a lost relay was replaced. In the model, with 50,000 meters, three relays and voters that return over 3.2 s, the proof took 16 to 20 ms before, during and after that. So the cause is not in the estimator's rules, and is not found.

## Not built

| Idea | Would save | Why not |
|---|---|---|
| The two relays take turns at a concentrator's unchanged renewals | 7% of a relay | The simulation demands every command at every bundled device beside a mute relay |
| Returns without the claims that have not changed | About 8% of a controller, and 5% of a relay | A lost datagram would then silence a feeder for several rounds |
| A standby decodes only the newest returns, when it settles | About 7% of a controller | It would date each roll later, on which the rule against counting twice rests |
| Commands without an IP identifier | 7% of a copy: 4.4 and 4.5 µs against 4.7 and 4.9, in a C loop over loopback | It needs a second way for long commands on narrow paths |
| Tickets of 240 s | Half of the hellos | Drift would use up a command's life |

## Direct devices

Nothing was built for them. `direct-large` is still valid and late, with steps of 139 to 233 ms and acks 25 s late after the loss. It is late before the loss too, at 197 ms.
Over loopback a copy costs its sender about 7 µs, since the sender's core also delivers it. So 160,000 first copies are 1.1 core-seconds, and the simulator needs as much to take them. A step has about 70 ms for both, beside a calm load of 17 cores. That doesn't fit 32 cores in any order of sending.
