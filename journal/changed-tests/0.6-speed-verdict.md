# Verdict on the rig and the tests that changed with the speed work

A second reader, who wrote none of it, read the changes since 99380370 to the simulator, the record, the judge, the drills, the deterministic simulation and the audit, up to f48db115.
Of the crates' own tests it read the deleted ones' lists, the coordinators' and the steering's. [The checks](../checks-of-the-speed-work.md) say what was run.

**Links, meters, the judge's allowances and the limit on lag are unchanged.** Each reading still leaves at its sample's time. No old drill lost a fault or a limit, and three have two more steps.
Three tests are looser, and some figures no longer mean quite what they did.

## Looser

| What | Verdict |
|---|---|
| The simulation owes a direct device [no repeat of a command](0.6-thrift.md), and the relay's tests of renewals now use ones that say something new | Accepted. Every new order and epoch is still owed within 90 ms, no device may revert, and new tests say who gets which repeat. The reversions were measured with today's firmware only |
| The simulation charges an old reading [119 ns, not 230](backlog-lane.md) | Accepted, since the lane's prototype measured that, though one of three runs gave twice as much. It first came without a measurement, and without the list of nine deleted tests |
| An overload test excuses [totals that lag a backlog which drained in the last 200 ms](backlog-lane.md) | **Not accepted as it stands.** It was loosened after it failed, and it excuses any wrong total in such a run, even one that is too high. The harm is small, since a run with a backlog left was excused before. Playing on for 500 ms and then demanding exact totals would be as strict |
| No unit test shows that a commit takes its ration, or when sealing yields | A gap. Only the simulation's overloads reach the first |

## Not kinder, but no longer comparable

| Change | What follows |
|---|---|
| [Stamped commands](../stamps.md) | A stamp is never before the arrival, and a late shard makes it late and counts as lag. But the loop no longer has the processor time of applying commands, or up to 0.5 ms of alignment. So a part of any gain over 0.5.1 is the simulator's |
| Concentrators mark a flood's replays | The flood has as many frames, which now all differ. But a busy gateway's kernel drops them unread. Such a figure holds only behind concentrators of this release, on networks that keep the mark |
| A burst of replays shares one draw of delay and loss | The same mean, in larger lumps |
| `drills/overload/floods` offers its fleet again on its own feeders | Its `after` figure is no longer that of a fleet spread over ten times the feeders. That one is printed beside it, and nothing demands it |
| [Divided cores](../dividing-the-cores.md) | The servers have fewer cores than before, so only the simulator is better off |
| Boots wait for acks before time 0 | A drill's start is gentler, and is not judged. The boots after an `off` are as before |

## As strict

| Change | Why |
|---|---|
| Plain visits | The record gets the reading that the device library returned, and the judge compares that with the disks and the API. Tests show the same frames and record as a full wake, except [after a stall of 800 ms](../dividing-the-cores.md), which is open. But drills now spend most of their samples in `plain_wake`, which the agent doesn't call |
| Resting voters nap on foreseen samples | Nothing that is foreseen reaches a server. A vote that comes late all the same counts as lag |
| The record sums runs, and takes commands late | Each counts at its own time. An answer after its edge has closed is now refused exactly, not by the next tick |
| The judge's `twins.rs` | It takes a repeat from both the sampled and the acked tally, so one sample that is settled twice still shows. It knows only listed readings, so an untraced device's twin is still a false alarm |
| [The aggregators' memos](0.6-aggregators-memos.md) | `late-mount-after-restore-is-refused` is stricter: it forbids acks on the old folders, and its control has no `use-this-disk`. The other rows keep their demands. `forced-revocation-passes-for-saved` waits 2 s for the memo, so no test has a restore within that time |

## Objections

| Objection | End |
|---|---|
| A real concentrator marked the retry of a reading that it had never seen, and a simulated one didn't. So drills gave such retries a priority that they lack | The real one now remembers 3.2 s of readings. A later single retry is still marked there, and not in the simulator |
| With three shared cores the simulator got one | It gets two |

## Afterwards

The excuse that was not accepted is gone. A run whose last ack comes in its last 500 ms now plays on for that long, and its totals must then be exact. Every reading must still be acked by the old deadline.
That is the form that the second reader asked for, but the reader has not seen the change.
