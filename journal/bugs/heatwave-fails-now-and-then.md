# heatwave-fails-now-and-then

**One cause of the unacked readings is fixed. The overloads are not traced. Found by** `drills/heatwave.toml`, on gateways that lack CPU.

**Shows:** in some runs [hundreds of readings stay unacked](../leads.md). In two void ones, [36 and 42 overloads lasted over 2 s](../0.5-against-0.4.md), from a second after a disk got slow.
A tester saw each once in three runs with 40,000 devices, whose gateways shared a core with busy loops: 12,470 unacked readings, and an overload of 2.4 s.

**Cause** of the first: at 25 ms, one missing slot spoils a stretch's summary, and the device can't tell which. It sent the oldest of the 200 again, and half a second later took those for lost once more.
So it never came to the missing one. The saved ones before that settled only as disputes, of which a gateway keeps 1,024 for a feeder, and compares as few as four windows at a time.
With a real device, and a model gateway that compares none, 400 readings were still unacked after 90 s.

**Fix:** the lost readings of the oldest stretch take turns, the one that was sent longest ago first. One pass fills every gap, and the summary then settles all.
At 200 ms a summary shows the gaps, so the order stays as it was. The Python device has only that interval. Firmware of 0.5.0 still depends on disputes.

| Not built | Why |
|---|---|
| Room for one window of disputes from each seat | Megabytes for each large feeder, sorted on the gateway's main thread, and the log would still be read for every window |
| Turns over the whole backlog | A retry that was shed would wait for a whole pass, and might expire meanwhile |

**Tests:** `a_lost_slot_does_not_wait_behind_the_saved_ones_of_its_stretch` fails without the fix. The case `heatwave` needs 24 cores. It runs only by name, and has not been played as a case yet.

**Since then** three [runs at full size](../cost-of-the-fixes.md#recovery) acked every reading, and no overload lasted over 0.6 s. The tester's small drill acked every reading too, and had an overload of 2.2 s.
0.5.0 had 3.4 s. Their simulators were about a second late, so those runs could trace nothing.

**With [a lane for backlogs](../backlog-lane.md#figures)** it is still open. `drills/overload/heatwave.toml` offers four gateways on one core about a third more than they can take. One void run acked everything, and another left 763,000 readings unacked.
In that one a gateway shed the retries of devices that no longer sampled. It now takes those, which has not been played on real processes.

The first run had 33 `stale` answers, in three spells of under 0.3 s, 17 to 21 s after the slow disk. Each spell struck all three regions on both aggregators at once, and only windows that were about a second old.
That is how a gateway looks that has not been heard for a second, so the marks are probably true, and the fault is the starved gateway's. The record doesn't keep an answer's cause.

**[Three later runs](../overload-at-70-percent.md) of that drill acked every reading,** at loads of 66 to 71%. One passed, one was void, and one had 764 needless marks, all for a `handover`, while 77 owners moved.
The drill overloads no feeder, and the case has still not been played, so this stays open.
