# Fewer datagrams for direct devices

## The problem

A direct device took 14 datagrams a second, of which 6.3 were renewals, and the kernel was nine tenths of a relay. With 12,000 of them a swing lagged by over 240 ms.
"When to greet" had also become the hardest part of the protocol's page.

## Renewals by turns

A device behind a concentrator has always had one copy of each renewal on its own link, and five or six tries in a hold. So one copy is enough while both relays work. The trouble is the relay that fails unseen:
two tries are then left, and a mobile link loses both once in 10,000 renewals. That is several reversions a second among 160,000 devices.

| Option | Outcome |
|---|---|
| Renewals every 630 ms from both relays | Tried earlier. Bundled devices, which get one copy, reverted |
| A bit in the hello for "send me everything" | Not built. It is one more rule in firmware, and comes only after a device has lost a try of its own |
| Any hello out of turn means that | Not built. Changes of headroom and short tickets look the same |
| **The relay decides from what hellos already say** | Firmware knows nothing of turns |

The controller sees a dead relay. A mute one shows in the `missed` bits of routine hellos, so a large feeder is protected before most of its devices have noticed anything.
Whoever has just greeted gets every renewal for a second, which covers a changed address without telling it from any other cause. That costs 5% more renewals.

The price: while a relay is mute and no hello has said so, its turns are lost. A feeder's new limit travels in renewals, and then comes 150 ms later. Deterministic seed 20656 showed it, and that check was changed. The turns were [later given up](bugs/mute-relay-loses-renewals.md) for it.

## One order for all copies

The dispatch had a rank of three parts, a rule for starving, and one for when a new command starts the list again. Each had mended one case. All three are now a deadline for each group of listeners, which a new command never puts off.

12,000 devices in three regions on two relays, with a step and a swing. One run each on 12 cores:

| | Swing's lag p99, ms | Worst edge, ms | Relay, ns a reading |
|---|---|---|---|
| Before (b798bb20) | 269 | 62.9 | 18,500 |
| Deadlines and turns | 80 | 59.4 | 17,900 |
| The same, with every ramp at half the pace | 87 | 60.4 | 14,400 |

- **Wrong guess: all second copies can wait for spare time.** A step is followed by corrections and a repeat, whose first copies would starve its second ones. A relay that dies at the step would then make half of the devices late. So a step is told from the rest, by its size against the last 100 ms.
- **One late deadline for a ramp's second copies** made them all due together, and first copies were then up to 104 ms old in the test. They now trickle.
- **The third row was taken back** for small relays. When one died in a swing, the other had had no time for second copies, and the lag was 128 ms (`drills/field/mute-relay-direct.toml`). With the full pace, and the first command after a loss treated as a step, it is 75. A large relay has no such time, so there a death in a swing still shows.

## Renewals had one thread

60,000 devices on two relays reverted in calm, in two runs of three. Each renewal took 200 ms and expired, having reached two thirds of them. A sender called for help once 512 copies might leave at once, and a renewal's burst is 384, so it never did.
That was so before, and was hidden by the advice of 10,000 devices a relay. The devices that a command had missed were also last in the next one. Both are mended, and two runs then passed.

Those runs also allowed twice the threads, since a copy costs 6 µs on this machine and not 4. `direct.toml` on 12 cores then had edges of 90 to 115 ms, against 86 to 104 before (one run each). That agrees with [the earlier finding](fan-out.md#fewer-threads), so the number is back at what the pace should need.

## Hellos

A bound on a server's clock loosens by 2 ms a second, and a command is good for about 200 ms. A mobile device has used 120 of those after 20 s, so the period can't grow for all. Fibre and cable reach that after 40 s.
The ticket's life already sets the period, so the relay gives those devices 120 s, and firmware has no new rule. By arithmetic that leaves 55% of a bundled fleet's hellos. **Its gain in CPU time was not measured by itself.**

Voters, direct devices and small concentrators keep 20 s, so no timer for relays that come or go had to change. A direct device's hellos are 2% of its datagrams, and keep its NAT open.
The price is that a device which is off keeps its room for up to 120 s on a feeder that had no limit, and that devices count twice for up to 60 s when both relays lose their memory.

The greeting rule had two brakes: a back-off of five steps, and a debt of rests. Both are now one allowance of six early greetings, and the causes are a table. What only bundled devices need has moved to their section.
The tests of storms, dead concentrators and flickering baselines passed unchanged. No cause could be dropped: each has a bug behind it.

## The targets

**All three were missed.** Single runs on 12 cores of a busy EPYC VM, unless stated.

| Target | Measured | The limit |
|---|---|---|
| 20,000 devices for each relay core | With 10,000, edges of 106 to 114 ms and a lag of 117. Before: 91 to 102, and 141 | First copies went first already, so a step gained nothing, and this run is worse. They must leave in about 50 ms, and one costs 6 µs on loopback here: 8,000 devices |
| 40,000 with AF_XDP | With 20,000, [edges of 144 to 158 ms](af-xdp.md#figures) on 32 cores | At 1.25 µs a copy, just 40,000, with nothing left for votes |
| A third of the servers' time for a reading | `direct.toml`: 10.4 µs, against 14.9 for 0.4 in a run that collapsed, so no fair ratio. In calm with 60,000 devices 8.6 µs, of which relays take 4.9 and gateways 3.2 | A device still takes 9.8 datagrams a second, of which servers send 4.7. At 4 µs each that is 3.8 µs a reading before any is received |
| `direct-large.toml` passes | On 32 cores it was void three times (edges from 191 ms, and a collapse after the site's loss). With rarer acks and relays ranked last, one run was valid and failed: edges of 160 to 190 ms and one of 5.2 s, and acks 43 s late. A third of it, with the renewals' threads mended, was safe and live, with edges of 126 to 177 ms and a lag of 129 | Sender and simulator take about 9 µs a copy, so first copies alone need 60 ms of 24 free cores. After the loss, four gateways are 86% busy before any backlog. The edge of 5.2 s was not explained |

An idle machine of 32 cores was no quicker (70a05025, one run each). `direct.toml` passed at 76 ms with 11.0 µs a reading: relays 5.8, gateways 3.8. With 10,000 devices for each relay core the edges were 105 to 117 ms, and with 20,000 they were 189 to 215.
So a device adds 9 µs to a step there, more than a copy alone should cost. Whether a step on one saturated core is slower than before the deadlines, as the one older run suggests, is open.

Not tried: `IP_PMTUDISC_DO` would save the 5 to 7% that IP identifiers cost, and lose long commands on a narrow path.
