# site-loss-late

**Open [with direct devices](#with-direct-devices).** Behind concentrators it [no longer shows](#with-bounded-greetings). The first sighting is not explained.

**Found by** drills on an idle machine and on separate machines, and by random scenario 41004.

| Showed | When | Cause |
|---|---|---|
| 123 ms in one edge of 36 of `site-storm`, [on separate machines](../sites-on-machines.md) | 0.8 s after the lost relays were replaced | Probably the return of the voters |
| 105 to 138 ms in every run of scenario 41004 | During a one-way cut between two sites | A takeover |
| 105.8, 126.9 and 53.7 ms in three runs of 0.3.0 with a million devices on one machine. Three later runs took at most 63 | 0.9 s after a site was cut off | Not known |

**The return of the voters.** `rig/deterministic/tests/sites.rs` plays the real servers and 6,000 devices in virtual time, in which no work takes any. The slowest of about 15 steps took:

| | Runs | ms |
|---|---|---|
| Without a fault | 3 | 69 to 71 |
| From 0.5 s after a site was lost or cut off | 93 | 71 to 107, and over 90 in 4 |

Of the four slow runs that were traced, three had their step 0.4 to 0.7 s after the relays' replacement. Half of the members then start to vote again.
The likely reason is that a span with more votes than the schedule expects counts against a move. That is also the guard against liars who crowd, so it was left alone.

**A takeover.** In 41004 the holder reaches fewer relays than its rival, and lets its lease run out. The step comes in the lease's last 60 ms, so its command expires before it reaches a third of the devices.
They get the successor's, 74 ms later and 315 ms after the cut began. The judge allows a takeover 500 ms only if the holder is disabled, and this one is not. Renewing for each change would keep the region with the worse controller throughout an event.

**The first sighting** is in no rule: none of the traced runs was slow at that moment. The devices then start to resend and to ask other gateways, which may have held up the servers or the simulator.
A drill is void only by the 99th percentile of the whole run's lag, so it can hide 70 ms of that.

**Tried or weighed:**

| Remedy | Finding |
|---|---|
| Voters greet by their seat, and not in groups by phase, so that they return evenly | Tried in 43 runs, and undone. The worst was 96 ms, and 3 were over 90 |
| Hellos on a thread of their own | Not built. With 650,000 known devices a hello takes 1.6 µs, and routine ones a tenth of the thread. Votes wait for at most one full batch (11 ms) and all waiting look-ups (18 ms), which only a storm brings |
| Replacing relays a few feeders at a time | Not built. It would leave feeders on one relay for a minute |

**Tests:** `steps_are_on_time_while_a_site_is_lost_or_cut_off` gates CI. `audit/cases/drills/site-split-quarter.toml` needs 30 idle cores, and passes in most runs.

**With protocol 3** the test's eight moments all came in under 100 ms, which looked like a fix. A sweep of 48 found three that took 104 to 118 ms.

## Remedies

**Returning voters are not polled for 4 s,** so the other relay's half goes on as an even sample. Of 32 moments, the slowest took 83 ms, where three had taken 108 to 123. The worst of those now gates CI.
They are polled at once if the other relay fails in those 4 s.

**A holder that still reaches every device promptly hands over as by choice,** so a change puts that off. In 41004 the takeover was gone, and the edge still took 109 to 117 ms in five runs of six, against 151 in one run before.
The change was signed on the lease's last 50 ms, and again after the renewal, which relays take for a mere correction. It now waits up to 15 ms for that renewal, and the edge took 63 to 72 ms in three runs.

**With 0.5,** one edge of 56 took 88 ms on one machine, just as relays were replaced, and the rest at most 68. [The slowest steps](../slowest-steps.md) has the runs and a likely cause.
The first remedy's price turned out to be about half a second: see [second-relay-loss-late](second-relay-loss-late.md).

The eleven moments that the known issue once played are all on time now, and gate CI as `so_they_are_whenever_a_lost_sites_voters_return`.

**At a smaller size it doesn't show.** With 160,000 devices on three relays and six cores, an edge came every 0.4 s around the relays' replacement. In two runs none took over 65 ms.
A relay there had half the seats of the drill's. So reading a copied census in pieces, the likeliest remedy, still has nothing to be measured by short of 30 idle cores.

## With bounded greetings

Votes now have a thread of their own, and a site's loss brings [no storm of greetings](../bounded-greetings.md). The three site drills were also given four more steps while relays are replaced. Each figure is one valid run, and the slowest region's slowest step in ms:

| Devices | `site-lost` | `site-split` | `site-storm` |
|---|---|---|---|
| 240,000 on three relays and 8 cores of Zen 4, with the added steps | 68 | 75 | 77 |
| A million on 32 cores of Zen 3, without them | Not run | 79 | 75, beside the step in the takeover |

The two changes were not measured apart.

## With direct devices

`audit/scenarios/site-lost-direct.toml` has 6,000 direct devices on the two relays that are left. Of three runs on four cores of a busy machine, one passed with 98 ms, one was void, and one had edges of 154 and 125 ms.

The rules are not the cause. In the late edges each region's change was signed within 35 ms, and the estimator's model takes at most 42 in such a region.
The time goes into the copies: at the edge of 125 ms, the first commands had reached a third of the devices when they were overtaken 23 ms later. The relays' pace would have allowed all of them.
At the other, the simulator ran up to 30 ms late too. So a relay is short of CPU time once it has half again as many devices. More senders [have made that worse](../fan-out.md#fewer-threads), and no cheaper copy was tried.

The drill is the case `site-lost-direct`, which runs only by name.
Two later runs shared their cores with builds, and were void and late even before the fault. So it is not known whether the relays' cheaper copies have ended this.

On 32 idle cores of a Zen 3 it passed twice, with 80 and 83 ms. The case gives it four cores, on which it has not been played since.
