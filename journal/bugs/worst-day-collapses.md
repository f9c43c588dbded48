# worst-day-collapses

**Found by** drills on an idle machine. **Open. The loads that were found to feed themselves are mended, and busy gateways still drain too slowly.**

**Showed:** `drills/worst-day.toml` passed at 45c95cc. At 516b27e, on the same machine, it ended void with 2.6 million reversions, and the relays' load
still rose 20 s after the last fault.

**Cause, as far as shown:** devices that lack acks greet more, until their relays shed hellos. A device whose hello was shed tries the direct way. A welcome there makes it a listener of its own,
which costs the relay as much as its whole concentrator, and the device greets both relays four times as often. After a second one it sends its readings direct too. So shedding made more load, and more shedding.

`crates/relay/tests/overload.rs` counts that in virtual time, with real devices and relays. Each of its 20,000 devices stands for a hundred. After 20 s without gateways:

| | A relay's listeners, 40 in calm | Devices that send readings direct |
|---|---|---|
| Before | 3,617, and rising | 1,240, and rising |
| After | At most 310 | At most 51 |

There the load ended with its cause even before the fix, but that model's gateways and links take any load. Real ones pay a datagram for each direct reading, and a drill's simulator pays for each direct copy of a command.

**Fix:** for 4 s after it has shed a hello, a relay sheds direct hellos from feeders whose concentrator it has heard in the last 2.5 s. Devices that already listen directly are still answered. It works with existing firmware.

**Tests:** `an_outage_of_the_gateways_does_not_drive_devices_past_their_concentrators`, and two beside it for a stall of all servers and for a dead concentrator.

**Cost:** while a relay sheds, a new direct device on a feeder with a concentrator waits, and a dead concentrator's devices wait 2.5 s longer.

**Failed:** a budget of 10,000 such hellos at once, and 500 a second. It was judged by `worst-day` with 2.4 million devices and a pause of all relays and gateways, in which the simulator was over a second late with and without it.
A device ignores a welcome that takes so long, so those runs could tell nothing.

**After the fix,** three alternating runs with 2.4 million devices on 32 idle cores were all void. 516b27e collapsed once, and was live and on time twice. 3c07202 collapsed once, never became steady once,
and was live and on time once. In both collapses the simulator was over a second late. The full fleet was not run.

**With [cheaper searches](storm-feeds-itself.md),** one of three such runs was live and on time. Two collapsed, again with the simulator a second late, on a busier host. All three were void and safe.

**With [messages before commits](storm-feeds-itself.md),** 2.4 million devices on 1,440 feeders were live and on time in all four runs in which the host kept under 12 CPU-seconds from the machine.
In two where it kept 160 and 180, one never became steady, and one collapsed. There the simulator had 22 cores of its own, filled them, and was 1.1 s late, which its devices take for a silent gateway.
On 2,400 feeders 7 of 9 runs collapsed, with the simulator 1 s late. The gateways, which a drill ranks below it, got an eighth of the CPU time. No run has shown a collapse with the simulator on time.

**One of those seven collapses was judged not safe.** Its record was not kept, so the violation is unknown. Four further collapses at 55b8a10, played to find it, were safe.

**Starving the drill gives such a verdict, as `lost`, with no reading gone.** These runs had 250,000 devices, and all processes on one core from 8 s on:

| The one core lasts | Runs | Verdict |
|---|---|---|
| Until storage is read back | 2 | Not safe: 200,000 and 349,000 acked readings were on one gateway only |
| Until 47 s | 2 | Safe, and every reading acked |

In the first two a gateway got under 2% of a core. Every traced reading with one copy was from before `gateway:5` lost its disk, and none had no copy. The second copies had not been made again, which the judge
demands within 5 s. `status` said `one_copy` throughout. Five smaller runs, four of them with the simulator or any process stopped for up to 4 s at a time, were safe.

That fits the collapse whose gateways got an eighth of the CPU time, but doesn't prove it. A [false alarm of a late simulator](late-simulator-judged-wrong-way.md) needs an event to return within a command's hold, which this drill's don't.

**A second way to that verdict** showed in `site-split` with a quarter of the fleet, on a host that withheld CPU time, with the simulator 1.8 s late. It had one `false_activations`:
a command that the simulator read 2.4 s after its event had ended. The judge allows a command 500 ms to be read (`LONGEST_TRANSIT`), so a later simulator can raise this falsely.
The command's time of signing was not kept, so that is likely and not proved. Three more such collapses were safe. The judge was left as strict as it is.

**It is the servers too.** With cores of their own and the simulator on time, gateways at 45% never recovered from a common pause. The [simulation](../simulated-overload.md) now shows that, and
[calm placement](../calm-placement.md) with cheaper retries has ended it. What is left is `known_worst_day_collapses`: backlogs drain too slowly from 45% on, live readings stay late for half a minute when a
lost gateway leaves the others at 85%, and a rolling restart at 70% does not recover in the 20 s watched.

**With [one budget](../one-budget.md)** a simulated pause at 70% drains in time, and live readings are acked within 3 s of a loss that leaves 85%. That loss still drains too slowly, and a
rolling restart at 70% keeps live readings late for about 8 s. On real processes, every drill at those loads still misses its demands.

**[Traces of real processes](../paced-repair.md)** show that new copies crowd out live readings, and that gateways on one core all claim its spare time. A design against both was not kept. `storm` collapsed once in three runs with it.

**[A trace by windows](../rest-before-backlog.md)** shows that live readings are late in bursts, at the peaks of a swinging budget. A rule without an estimate ended those in one void run, and is not yet compared on `storm`.

**Seven more changes were tried in the simulation, and none was kept.** Seconds until a rolling restart of six gateways at 70% has drained, where about 6 are due:

| Change | Seeds 1 to 5 |
|---|---|
| None | 22.4, 12.0, 15.6, 20.6, 14.4 |
| No seat is [held to its credit](../retries-that-get-somewhere.md) | 14.0, never, never, 19.4, 14.2 |
| Acks may wait for the next commit during a backlog | 16.0, 16.4, 22.0, 19.2, 15.2 |
| Fetches wait for half a bucket, or for 3 s | 14.4, 17.6, 20.8, 15.0, 15.0 |
| The credit aims at 1.5 times the spare time | 18.0, never, 15.4, 14.8, 13.6 |
| An owner ignores the joins of devices that it hears | 19.8 with seed 1 |
| Relief leaves room for feeders that are coming home, or keeps their claim to go home | Both the same as none |

Only waiting fetches look any better. They keep readings on one copy for longer, and were not played on real processes. With waiting acks, waiting fetches and a target of 99% together, the other three rows still miss by 1.5 to 4.5 s.
A trace of seed 1 shows the returned gateway saturated for 4 s, by fetches and recalls beside its feeders. Its load leaves those out. It ends with the largest backlog, and with a load of 78% where its peers have 62 to 72.

**With [cheaper moves](../cheaper-moves.md)** that row drains in 6 to 7 s, and live readings are on time in all four. Its bound of 22 s had been within its noise, and is now 12 s.
[Starved gateways](starved-gateway-taken-for-dead.md) no longer lose their feeders, which had fed the collapses of real drills. Two things are left.

- **Two rows drain about 3 s late.** The target assumes that all survivors share the backlog. But a feeder's copy is in another site, so the lost gateway's neighbour inherits nothing, and one heir is left at 89 or 98%.
  It drains alone, and each feeder that it passes on costs a new copy. The other two rows met their targets narrowly, and miss them by 0.4 s after other changes.
- **Real processes [drain a pause of 10 s in 43 to 66 s](../cost-of-the-fixes.md#recovery),** where 32 s are promised, and live readings are late meanwhile. Nothing moves there, so none of these changes helps.
  [The causes](../rest-before-backlog.md) are dear old readings, and gateways that share a core. `pause-at-70-percent` may take 68 s, which is just before its drill gives up.

**With [a lane for backlogs](../backlog-lane.md)** in place of the budget, that pause drained in 15 and 21 s, in two void runs. Two of the known test's four rows meet their targets now.
The loss of one gateway of four misses by up to 0.7 s, and the rolling restart at 70% by about 3 s. That row's live readings are on time after 2.2 to 4.0 s, depending on small changes, and its bound is 4 s.

**With [turns that follow the link](../turns-that-follow-the-link.md)** that row was at 3.6 to 4.8 s in five builds, so it was traced. Its heirs own up to 15 feeders where 14 fill them, and drop readings until those go home.
That waited 1.5 s after the returned gateway's copies had agreed, so that aggregators would mark nothing `stale`. A saturated heir's feeders now go home at once, as they do in any other relief.

**[At a measured 70%](../overload-at-70-percent.md),** real processes drain a pause in 16 to 18 s, in three void runs, with live readings late for up to 9 s. A loss, a site's loss and a rolling restart still miss their demands.
In the simulation, two heirs at 85% now drain in time, which an ordinary test demands. The loss of one gateway of four missed by 1.3 s, and the rolling restart at 70% by 2.6 s, before the bundles of 72 ms.
