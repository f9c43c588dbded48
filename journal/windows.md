# Windows, their history, and the API

Figures are from a shared 32-core VM with a load average of 40 to 80, so they are noisy and mostly pessimistic.

## The problem

Every feeder and region window must exist on time and tell the truth about its coverage, while readings come up to
10 minutes late, feeders move between gateways, and any node restarts with any disk. Three things look alike from
an aggregator: silent devices, a piece that is still on its way, and a message that it has missed. Only the first
may be shown as a fact.

## By the clock, and replaced

A watermark waits for the slowest input. Flink's can't advance when all inputs are idle [1], and its remedy is a
timeout whose real length surprised its own maintainers [2]. Beam's default emits once, and drops what is late [3].
None of that fits "a silent feeder is published on time at 0%", so no watermark was built. A window exists because
cluster time has passed it, and an empty one costs no memory.

Gateways send absolute totals, like Beam's accumulating mode [4], and the revision is the count of readings. Merging
is then "keep the larger", cell by cell, in any order and any number of times. That one rule serves live updates,
refills, rewriting a file and repair from a peer. It also lets every aggregator be a full replica, with nothing to
fail over. The price is that each does work for every feeder: at 2,400 feeders, 37 ms of CPU a second and, by
arithmetic, 190 MB for 11 minutes. Both grow with feeders, not with devices.

Enrolment is not stored with a window. The roster keeps its own history, so the denominator is looked up when a
reply is made, and can't disagree with it. A roster from a shuffled CSV has 4 million runs, so `Census` reduces it
once to each feeder's few changes.

## Which window is current

A window's readings arrive in pieces until about 600 ms after its end. Showing the newest ended window would show a
healthy fleet as partial. So a window becomes current at 700 ms, or as soon as 99% of the fleet is in and no feeder
is partial. The second condition is there for the heat map: a fleet at 99% can still lack whole feeders.
`window_age_p99_ms` was 536 in a drill with 12,000 devices.

**A wrong guess.** The first version (d142324) called a gateway silent after 700 ms, and advanced the current window
regardless. A test that cut one link, and compared every answer with what was saved, got a feeder at 10% coverage
with no mark, when 25% was saved. The window had become current before the silence was noticed. Shortening the
timeout only narrows that gap. Now a gateway that has not spoken since a window's last piece was due holds the
window back, until it speaks or counts as silent at 300 ms. That costs up to 200 ms, and only in that moment.

## Not passing ignorance off as fact

A running aggregator must keep publishing, so it marks instead of refusing: `stale`, for exactly the feeders and
windows whose gateway it is out of touch with. A restarted one can't mark its way out, because a lower revision
than it gave before is wrong whatever the mark. It answers 503 for windows from before its start until it has them
again. The refill has two parts, the last 10 s and then the rest. With 2,400 feeders and 4 minutes of windows, live
views answered 1.0 s after the restart, and the whole range after 3.4 s.

**A second wrong guess** was that a finished refill means whole knowledge. A gateway that has restarted too
publishes nothing until it has compared its log with the copy's, so after a blackout its refill is empty and
"complete". The aggregator now also waits until each feeder has once been reported with two copies. So one feeder
without a second gateway keeps a restarted aggregator from serving any earlier window of the last 10 minutes. That
is unavailable, but not wrong. The rule also exposed a gateway that never reported two copies again after a torn
and then an old disk (deterministic seed 4999).

One case is not covered. With one holder emptied, the other paused and both aggregators emptied, all at once, a
region's revision fell from 2,969 to 2,503 with no mark: the feeder's new holders agreed with each other on less.
Waiting for every gateway would close that, but one dead gateway would then block every restarted aggregator for
10 minutes. Two bad copies are beyond what the system promises, so it stays.

## History

One file holds 10 s of all feeders, is replaced whole by a rename, and is named by its time. So there is no log to
replay, a torn write can't exist, damage costs 10 s, and the file is also the unit of repair. An append-only log
would write less when late readings come, but needs an index and compaction; it was not built. Late readings
rewrite a file at most every 30 s.

Writing only final windows would have been simpler, and loses the last 10 minutes whenever the whole cluster stays
off for longer than that, as it does between two runs of `up`. So a file is first written 2 s after its end, and
each row carries a grade: missing, stale, open or final.

The same files hold the [command log](command-log.md).

Cells are differences from the window before, in varints. Files were 610 to 790 kB, or 5 to 7 bytes for each of the
120,000 cells with their commands, against 24 in memory. That is with 20 devices on a feeder; larger ones will take
a little more. Region totals are not stored, since adding 2,400 cells is cheap beside decoding them.

Checked on real processes: 26 nodes were stopped for 11 minutes, and one aggregator's history was deleted. 25 s
after the start it gave the same sums as an intact one at every step, and one minute's revisions added up to
exactly 48,000 devices times 300 windows.

## The API

Handlers never touch the state machine. It publishes an immutable view ten times a second, whose rows are shared
and copied on write, and range queries run on four threads at low priority. The alternative, a lock, lets a
preempted reader hold up the thread that forwards feeder loads to the controllers.

Milliseconds, median of nine `curl` calls. "Small" is `up --devices 10000`, with 12 feeders. "Wide" has the full
fleet's 2,400 feeders, 12 regions and 14 gateways, with 48,000 simulated devices. "Enrolled" is that cluster after
4 million more devices were enrolled, at a time when its simulator had stalled. No run had 4 million devices
reporting. That changes no reply's size, but one device's readings must then be picked out of a feeder that is 80
times larger.

| Request | Small | Wide | Enrolled |
|---|---|---|---|
| All feeders, current | 0.6 | 2.8 | 3.4 |
| Regions, current | 0.8 | 1.2 | 1.2 |
| Status | 0.8 | 1.9 | 2.3 |
| Placement | 0.6 | 2.7 | 5.7 |
| Metrics | 1.0 | 3.3 | 4.3 |
| Regions, 60 s | 1.8 | 17 | 15 |
| Feeders, 40 s or a page of 98,400, JSON | 2.2 | 91 (26 MB) | 98 |
| The same in postcard | 1.3 | 20 (5 MB) | 27 |
| Commands, 60 s | 1.5 | 3.8 | none issued |
| One device, 60 s | 9.4 | 5.4 | 58 |
| One device, `from=0` | 70 | 37 | 112 |
| An order | 87 | 47 | 46 |
| The roster | 0.8 | 1.9 | 337 (93 MB) |

From disk, at 2,400 feeders, a minute of region windows took 42 to 52 ms, and 5 minutes of one feeder 84 to 127 ms.
Enrolling 4 million shuffled rows (57 MB) took 4.4 s from the command line.

- Postcard stays as a second encoding because the drill and `export` read every window, on the servers' CPU.
- One device's readings first paged by time alone, so `from=0` meant millions of empty pages. It now bisects to the
  first stored block.
- Reviewing the bounds showed that a query gave up its place once encoded, so 512 stalled connections could each
  have held 26 MB. The place now lives as long as the bytes.

**Waking.** Two aggregators of the same wide cluster, over 10 s twice:

| The main thread | Wake-ups a second | CPU, ms a second | With links and history |
|---|---|---|---|
| Wakes for each message (7b3898e) | 305 | 21 | 42 |
| Sleeps until its 20 ms tick, and makes half as many views | 65 | 16 | 37 |

I expected more. The links' thread still wakes for each message, and is now the larger part. The main thread wakes
at once while a client waits for a gateway or coordinator, so paging through blocks is not slowed.

**The links' thread** then took half of an aggregator's CPU, waking for each of 14 gateways' messages. It now sleeps 20 ms whenever it
runs out of work, unless a client waits. Feeder loads also went from a tree into a table. Two aggregators of one cluster with 2,400
feeders, on a busy machine, over 20 s twice:

| CPU, ms a second | Main thread | Links | Links' wake-ups a second | History | All |
|---|---|---|---|---|---|
| Before | 23 and 25 | 27 and 27 | 280 | 6 and 7 | 56 and 59 |
| After | 19 and 21 | 13 and 15 | 50 | 6 and 7 | 38 and 42 |

Queries that go to a gateway took the same time. What is left is flat: no function has a tenth of it. It still grows with the feeders. Ending
that would take aggregators that each hold some regions, and with them a failover that is not needed now.

**The console** drew its first frame after 420 ms with 12 feeders and 430 ms with 2,400, and kept Chromium's main thread 10% and 17% busy.

## Enrolment files

64 variants of one file (other separators, encodings, titles, number formats) gave no silent misread: 32 gave the
same rows, and the rest were refused. Ids with thousands separators are among the refused. `1.234` is 1234 in one
locale and a mistake in another, and enrolling the wrong device is worse than asking for plain digits. One misread was found by reading instead: under a
header other than `action`, a row that said `revoke` was enrolled. It is now refused.

## Sources

Read as excerpts.

1. FLINK-18523: https://mail-archive.com/issues@flink.apache.org/msg376304.html
2. FLINK-40503: https://mail-archive.com/issues@flink.apache.org/msg843491.html
3. Beam's triggers: https://www.mintlify.com/apache/beam/concepts/triggers
4. `AccumulationMode`: https://beam.apache.org/releases/pydoc/2.66.0/apache_beam.transforms.trigger.html

## A roster that has fallen behind

The audit's clients paused an aggregator across an enrolment. For about 40 ms after waking it divided new totals by the old
count, and in 0.1.0 31 such answers overstated coverage without being `stale`. No drill could see it, since drills enrol nobody.

Asking for a recent word from a coordinator would have marked every window stale while the coordinators are down, which is just
when the roster can't change. Counting any report as fresh on arrival fails too, because after a pause the old ones arrive first.
So every node's report carries its roster's version and its own time, and a window is stale unless someone still had this roster
within a second of it. In the same reproduction, all 33 answers with the old count were then marked, and so were 110 of 673 right ones.

## Two gaps that seeds found in `stale`

The deterministic simulation compares each aggregator's view with all that gateways have published. Two of 14,000 new seeds broke that.

**1002231.** A feeder's old owner goes on saving and publishing for 2 s after a move. The aggregator had closed the move's account after 200 ms, when both gateways
said that they agreed. The old one was then cut off, with 8 readings published that never arrived. Gateways now name the feeders that they are parting with, and
the account stays open for as long.

**1010625** is the uncovered case above, by a shorter way: aggregators fresh from a blackout, one holder back on a corrupt disk, and the other away. The window showed 12 of 20
readings, at a true 60% coverage, with no mark until the other returned. A gateway can notice corruption but not an old disk, so no word of its own closes this. The check now
leaves out the time in which a damaged disk meets another gateway's absence, and `docs/integrate/api.md` no longer promises a mark there.

## An hour off, and one empty disk

The audit cut all power, moved the clocks on by an hour, and brought one gateway back empty. Windows that had shown 2,020 readings showed 1,000 for good, though storage had them all.

The last 12 s before a cut are not yet in history, so they had to come from the gateways. After a long outage a gateway keeps its old ledger for 30 s, and publishes what it and
its copy agree on. An emptied gateway has no old ledger, so nothing was agreed on any feeder that it owned or copied. Its repair came through offers, which go to the log and
past the ledger. The same held for an old disk, for a feeder's new copy, and for any gateway or aggregator that came back more than 30 s after the rest.

| Option | Why not |
|---|---|
| Lower the emptied gateway's floor to its partner's | Still a race against 30 s, and lost to a second power cut |
| The good gateway publishes its old ledger once its offers are taken | An aggregator that starts later misses it, and nobody remembers that |
| Aggregators read blocks and add them up | Moves every reading over the network |

Only the aggregator knows what it lacks, and its grades already record that on disk. So it asks for each chunk that isn't final, and gateways count it from their logs. All are
asked, since a feeder's holders of today say nothing about who has its past. Gateways that answered early are asked once more if another was slow, because that one may have
been passing them readings. The drill now passes, and no revision falls in it. So do its variants with an old, torn or corrupt disk, and with a gateway that returns 35 s late or never.

The cost is one more read of at most 11 minutes of log for each aggregator. After each chunk the gateways get twice its time to rest. This was not measured with the full fleet.

## A gateway that is taken for dead

Seeds 1017144, 1021386, 1031080, 1033008 and 1035152, one in 4,000, had one cause. A gateway's messages to coordinators and aggregators were late or lost, so its feeders moved. It
still reached its devices and its copy, and went on saving and publishing. The aggregator closed the move's account as it would after a death. The new owner published the same readings
about a second later, and until then the window stood at 0% with no mark.

The fix for 1002231 had relied on the old gateway's own word. Holding the account open for a silent one would mark live windows after every real death. But whatever a gateway publishes,
its copy has saved first, so the copy is a witness. Each gateway now names the commits that it has just saved, and an aggregator opens the account again, up to the named window, if
their sender is not the owner.

A sweep that cuts gateways from coordinators and aggregators (`lingering.rs`) found the rest.

| Rule | Seeds that failed | Left over |
|---|---|---|
| None | 13 of 60 | |
| The copy names senders that aren't owners by its own map | 21 before the run was stopped | The copy's map was as old as the sender's |
| It names all, and the aggregator judges | 2 before the run was stopped | Neither the old owner nor its copy was heard |
| Then `partial` windows are marked too | 0 of 3,000 | |

Two unheard gateways can't be told from two dead ones. Marking all their feeders' windows would last until one returns. A window that is whole can't lack many devices, so only partial ones
are marked. The doubt ends once the copy has been heard for 3 s without such a commit, so two deaths that are further apart mark nothing.

Still unmarked: an aggregator that starts while such a pair is already unheard doesn't know that they ever held the feeder.
