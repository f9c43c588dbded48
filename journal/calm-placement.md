# Calm placement, and judging nodes by their work

## The problem

Moves turned a pause into a collapse. Gateways that fell silent together were declared down within 120 ms of each other, and each plan moved feeders to one that
was just as silent. On waking they united overlapping blocks, which looked like a slow disk and moved the feeders again. With moves switched off, the same real cluster drained in 14 s.

The opposite fault was there too. A gateway whose TCP was dropped kept its feeders for good, because its heartbeats arrived.

Seven symptoms had each got its own timer and its own excuses for congestion, and each new bug had added an excuse.

## The design

**One verdict for each report:** it keeps up, it is behind, or it is broken. Behind comes before every fault that congestion can imitate, so the excuses are
stated once. The gateway itself says that it is working off a backlog, since only it knows.

**Faltering,** at two missed heartbeats, is agreed by a majority like being down. My first sketch used the leader's own heartbeats. A leader that is cut off from the
gateways would then find no heir for any failover. A longer silence before a failover was no option either: it cured the pause in a real run, and delays every real failover.

**Stuck streams count as down** in the map, instead of being one more symptom of gateways. Then `status`, the catalogue's repairs and the replacement of relays and
aggregators follow without new code. Reports show the way out, and the map's version in heartbeats the way in. A ping over TCP would have cost each node three more messages a
report, and would call a relay down that still does all its work.

**Relief must fit.** A feeder's cost is its share of its owner's frames, and the heir must stay under 80%. Before, any gateway under 60% could get any number in one round.
Relief of copies went: a copy is a thirtieth of a reading's cost.

## Each change's gain

In the [simulation](simulated-overload.md), with everything else as it now is, and one change left out. One run each. Seconds until live readings are acked again, and owners moved.

| Left out | All pause for 10 s, at 45% | One of 4 dies, at 64% | Rolling restart, at 45% |
|---|---|---|---|
| Nothing | 2.0, none | 26.8, 13 | 5.6, 69 |
| Faltering | 14.2 and never drains, 43 | 27.2, 13 | 3.8, 64 |
| The verdict "behind" | 2.0, none | 26.8, 13 | 4.8, 71 |
| The cap and fit of relief | 2.0, none | Never, 17 | 6.0, 70 |

So faltering alone cures the pause, and the fit of relief is what lets a lost gateway's heirs recover. The restart varies by 3 s between seeds, so its column shows nothing.
**"Behind" gains nothing in these rows.** I had expected more. It is kept for what the coordinator's tests show: without it a partner that is uniting counts as cut off, and a drain loads gateways that have a backlog.

A rolling restart showed that calm can go too far. The returned gateway stayed empty, since the others were behind and their unfinished copies had used up the budget for new ones. The next
restart then put all 30 feeders on one gateway. Seconds until live readings are acked again, for two seeds:

| | |
|---|---|
| Neither | 9.6, 9.4 |
| Copies that have only begun go to the gateway with room | 4.6, 5.6 |
| Relief waits neither for those copies nor for a failover's rest | 6.2, 7.0 |
| Both | 3.2, 6.4 |

Redirecting all such copies at once, and not 5% a round, nearly doubled the copies made and did not recover. That was one run, with the model's small pages.

The gating test of the pause later found one needless swap after the backlog had gone: a draining feeder had been weighed as a hot one. A feeder's measured rate no longer rises while its owner is behind.

## A failover is no slower

Twelve seeds at 30% load: the least, median and most ms from the death until every feeder has moved.

| | Without faltering | With it |
|---|---|---|
| One gateway of 3 | 424, 472, 488 | 424, 472, 488 |
| A site with 2 of 6 | 432, 480, 504, and 44 new copies | 432, 480, 504, and 39 new copies |

Live readings were acked again after 1.2 to 1.4 s in all. The five copies fewer had gone to the site's other dead gateway.

## Nodes without TCP

`rig/deterministic/tests/streams.rs` drops the streams of each gateway, relay and aggregator, either way and both. Before, two of three gateways kept their feeders without their way out,
and every relay and aggregator kept its work. Three cases in `audit/cases/health.py` do it on real processes with nftables.

**Not covered:** controllers, whose leases already end when they can't work. An aggregator whose writes fail at once, and don't hang, keeps its regions.

## On real processes

One run each of a common pause of 10 s, with 30,000 devices and three gateways on a slowed core. Both were void by the simulator's lag, and the new build was not
fully optimised, so its gateways were at about 35% where those of 0.4 were at 13%. They show only whether feeders move.

With 0.4 the map went on changing after the gateways woke, and they fetched about 1,000 blocks. Now, for as long as devices sampled, it changed only to call them down and up, and none was fetched. Every reading was acked.
But the backlog took 19 s against 9, with the gateways saturated in spells about 5 s apart, so the credit may swing when gateways share a core. 

**After sampling had ended, feeders did move, again and again.** The gateways missed 500 ms of heartbeats in turn, probably starved by the drill's reading back on their core. Each was up again within 300 ms, but
single plans moved all 60 owners, and the run ended with 447 windows stale. So faltering protects against a common silence, and not against gateways that stall one after another. That is open.

[Runs of an optimised build](0.5-against-0.4.md) acked everything after the pause, and found that `storm` drains more slowly than in 0.4.

## Deaf in a silent fleet

A gateway counted as deaf if devices sent joins elsewhere and two of its reports in a row had no frames. But a device that takes no readings and misses an ack joins every 400 ms, and resends only every 1.2 s.
So in a silent fleet a few devices moved all feeders of their gateway, and windows turned `stale`. Now the silence must outlast a retry, and more than two devices must join.
Devices send their first join only after a second without an ack, so by arithmetic a real failover is at most one report later.
