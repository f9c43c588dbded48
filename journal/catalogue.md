# The catalogue, and history that stays where it was written

## The problem

One table said both who ingests a feeder and who keeps its past, and nothing said what ought to exist. Stopping a gateway for 2 s with
23 minutes of history copied 1.57 times that history. With both holders dead, `status` said "Every feeder has two copies", because today's
owner and copy, two empty gateways, agreed. After a quick replacement of a disk the claim was false in 46 of 56 tries, since it came from a
report made before the kill; with 1 s of downtime a loss was reported 27 times in 72 with nothing lost. These were four patches' worth of one
mistake: health was inferred from the present pair, and repair was everyone offering everything to everyone.

## The unit

A week has 145 million pairs of feeder and span, so the unit had to be far coarser. By arithmetic, for 15 gateways in three sites:

| File | Entries a month | Why not |
|---|---|---|
| One feeder, 10 minutes | 10 million | Too many for Raft's state |
| One owner's feeders, 10 minutes | 65,000 | Its copies lie on ten gateways, so each file would have to be sent: all data crosses the network twice |
| One pair's feeders, 1 hour | 54,000 | A feeder that moves within the hour is whole with no pair, so sealing copies up to 49 minutes of it. And up to an hour lies beyond the horizon with one copy after a loss |
| **One pair's feeders, 10 minutes** | 324,000 | Chosen |

The deciding fact: a move copies the horizon, so a period that is no longer than the horizon is always whole with the pair that was in office just
after its end. Both holders then seal from their own logs, the same readings give the same bytes, and no data moves.

A month of that is 33 MB encoded. On a loaded machine, in the dev profile: encoding it takes 126 ms and striking an empty disk from it 160 ms, both on Raft's thread; grouping it by holders, which an
aggregator does once for each change that is asked about, 41 ms; a replica's page 0.9 ms. The thread that grants leases does only the last, and a sweep of 4,000 files ten times a second. A thread of its own for
the leader's planning was not needed.

## What is not sealed

The first idea was the textbook list of `(from, owner, copy)` for each feeder. It is wrong here: a reading may come 10 minutes late, so a pair that
takes office now acks readings of times that belong to the pair before. What holds is weaker and simpler. *Each acked reading is on both gateways of the pair that
acked it.* A tenure records that obligation, tenures may overlap, and one is cut back only when the present pair is known to have all that one of its holders had.
A lost disk strikes a gateway from its tenures. An empty tenure is a loss, and one whose holders are all away is `no_copy`. There is no timer in any of it.

The second idea was to copy everything unsealed on a move, and have no tenures at all. But sealing can stall, for want of a majority or a holder, and the ledgers can't grow
without bound. So something has to name the holders of the time between the last period and the horizon, and to restore it. Tenures do the first. Cutting a period short does the second, with no
new mechanism.

How does the leader know that the owner has a former holder's readings? Ordering the two gateways' reports by their clocks was considered, and has a race with every reboot.
Instead the owner says it, in the same report as its agreement with the copy, and names the boots. For that an offer had to cover all of the peer's feeders. One that covered only those
that had just moved could reach a rebooted owner first, and vouch for the rest.

## Claims that are never old

Tying claims to boots was not enough. A script kills a gateway, empties it and asks `status` within milliseconds, before anything can have noticed. No report helps there, so the
API asks each gateway for its boot as it answers: one round trip, or 500 ms just after a death.

"Both are dead" is not reported as a loss. Two paused gateways look the same, and a false loss makes operators distrust the true one.

## Deleting

The first plan deleted any file that the catalogue lacks. Coordinators restored from a backup would then have deleted everything sealed since. So a gateway deletes only what the catalogue names:
a surplus copy, an abandoned attempt, or an expired period. Even an abandoned attempt stays if the log was trimmed for it, since a backup may have been taken between its start and its end.
The leader adopts files that it doesn't know. That replaced a separate way of loading a catalogue for drills, so every drill with a past now exercises the restore.

Sealing from the founding time on was dropped for the same reason: new coordinators over old gateways would have had their logs trimmed unsealed. Every catalogue starts at time 0 and skips what
no log has. That is also the whole migration of 0.2's logs.

Logs were at first trimmed on the catalogue's word alone. Review found three ways in which a period is sealed without a gateway that has the only good copy: the other holder has rot that it
doesn't know of, the coordinators come from a backup older than the gateway, or two gateways are cut off in turn. Each ended in a silent deletion. [supplements.md](supplements.md) has what followed.

## What went

The hourly walks, offers of the whole history, the keepers and their timers, the 30 s for which old ledgers were kept after an outage, and recounts that asked every gateway twice. An aggregator's debts stay,
because they track what was *published*, which no catalogue of disks knows. But "all keepers but one have passed on what they have" became "one holder of each tenure has". The old rule could never be met with two gateways dead, which left
windows stale for good.

Fetching asked for one feeder and span at a time, so 70 s of 1,600 feeders took 28 s at 6 ms. It now asks for a span of all feeders at once.

## Measured

One run each, in the dev profile, on one machine with several times more work than cores. So the times are upper bounds, and the bytes are exact.

| Drill | Before | Now |
|---|---|---|
| Three gateways restart in turn, with a week of history (`history-restart`, 12,000 devices) | 1.57 times a gateway's history for one restart | 7.8 MB copied, of 873 MB |
| A site and then a gateway are lost (`history-loss`, 12,000 devices) | Windows stale for good | None stale. 884 MB copied in 27,000 files, 21 s on one copy, ack p99 0.9 s |
| A gateway with 1,600 feeders dies, 6 ms from the others (`restore-slow`) | 25 to 28 s on one copy, with 100,000 devices | 3.4 s, with 24,000 |
| From a gateway's start until it is up, with 2,000 and with 20,000 files (mean of three) | | 80 and 78 ms. Peak memory 81 and 85 MB |

With 6,000 and 60,000 files a drill's gateway took 85 and 108 MB, and 87 and about 150 ms. Every listing of the folder built all its names, a second map came every 10 s, and the drill's own disk keeps each name twice.
Names are now visited one by one: outside a drill, 62 and 66 MB. The start still lists the folder, which only a folder of their own for sealed files would end. A busy gateway reads gigabytes of log then, so that was left.

## Wrong guesses

- That two sealers always agree once they have exchanged readings. Two logs can hold different readings in one slot, and no fetching changes that, so sealing would have been retried for ever. With equal counts the first file now stands and is copied.
- That sealing need not wait for a holder that is away (91446bb). The aim was a long blackout from which one gateway never returns: the last readings then have one copy for `repair_after_s`. But when both holders lost power, one came back damaged and the intact one 8 s later, the first sealed alone and the second trimmed the only good copy: acked readings were lost in 5 of 100 seeds, with nothing reported. The wait came back, until [supplements](supplements.md) made it needless.
- That only the last second before a death can be unpublished. A late reading, acked just before both holders died, left a window from 1.1 s earlier one short and not `stale`. With one death the next owner publishes it. With both, the whole tenure is now stale.
- That a reader need ask only one holder that counts. A scan leaves out damaged blocks, and the stamp showed that a quarter of a second later, or for the log never: pages had 191 of 233 readings, and 0 of 5, without `stale`. Two sealers that each dropped a block also looked like two with rival readings. Now all damage changes the stamp, and a scan that is ahead of its stamp fails.
- That a seed could demand two copies at its last instant. Three of 240 failed, each in the middle of a move by choice, which starts 10 s after the last fault. The demand is now that each feeder is whole at some look in the last 3 s.
- That the horizon could be a knob. Devices, the judge and the aggregators all have it built in. Seeds start with a past in their logs instead, which passes the real horizon during their faults. The period and `repair_after` are knobs.
