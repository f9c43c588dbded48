# A confirmed stop holds, and can always be given

## The problem

Four ways were known to undo a stop that had been confirmed, or to keep one from being given. Each had a case on real processes.

| Case | What happened |
|---|---|
| [old-resume-lifts-stop](bugs/old-resume-lifts-stop.md) | A resume was retried after a later stop, and lifted it |
| [stale-nodes-vouch](bugs/stale-nodes-vouch.md) | A coordinator's disk went back, and nobody who was heard knew of the stop |
| [rollback-unnoticed](bugs/rollback-unnoticed.md) | Every server's disk went back |
| A black hole for large packets | The leader committed nothing and stayed, so the stop was refused for the 80 s that were watched |

## A retry that adds `force`

`force` was part of a request's id, so that a remembered "needs force" would not be the answer to the forced retry. But then a forced retry of an order that had
succeeded acted again. Leaving `force` out of the id needs a record of whether each refusal was of a forced request, in the stored state. Instead the two ids differ by one
bit, and a success of either counts for both. That stores nothing new.

## A start that can't prove its orders

A went down, and C is lost later. A returns, and has a majority with B. Its disk may be a snapshot, and lack a stop that it confirmed with C in between.

| Option | Why not |
|---|---|
| Wait for C | No stop can be confirmed and no order given, though a majority runs. It was tried in 0.4 |
| Start stopped only if no coordinator is running | B may have been paused or cut off in place of killed, and then knows just as little. `a_coordinator_that_was_cut_off_does_not_vouch_for_a_snapshot` plays that |
| Always start stopped | Two coordinators that fail one after the other would need a `resume`, though B and every node saw all that happened |
| **Start stopped, unless B has run and heard most nodes ever since it lost its majority** | Chosen |

Nodes send their heartbeats to every coordinator, with their map's version. So if A and C had worked together, B would have been shown a later map.
What is left needs all of this at once: A and C run cut off from B and from most nodes, confirm a stop there, C is lost for good, A's disk goes back without a trace,
and no node or device that has had the stop is heard again.

The first form decided after 250 ms. So three coordinators that were stopped 2 s apart, and started in the same order, came back stopped: the first two made a bare majority,
and the third was 2 s late. They now wait 10 s from the last newcomer's first answer. Nobody grants a lease meanwhile, so no device moves, and an order's 15 s outlast the wait.
It is a timer, and a slower restart still needs a `resume`. The design without one would lift the stop by itself once the third log shows that nothing was lost. That was not built,
since such a start also undoes time in the catalogue, and nothing else resumes a fleet unasked.

On real processes, these needed no `resume`: a hasty rolling restart, sites that go off and on in turn, a power cut of all, one after which only two sites return, and restarts of those two.

## A leader that gives way

openraft counts answered heartbeats as a working majority. They are datagrams of under 100 bytes, and an entry of over 1,350 bytes takes a stream.

| Option | Why not |
|---|---|
| Hand over when entries don't commit | A handover needs a follower that has the whole log, which is just what fails |
| Restart Raft on such a leader | It would stop granting leases until it had caught up |
| Stop the heartbeats when entries don't commit | Not enough alone. Behind a firewall that drops TCP, no large proposal reaches the leader, so its log is idle and looks well, while `enrol` hangs and no gateway's report arrives |
| **That, and also when no majority answers a large probe** | Chosen. It costs 2 KB each way, once a second for each voter |

The followers elect within 300 ms of the silence, and the new leader's first entry outdates the old one's log. The probe's 3 s are the limit that a call to another's disk already had.
Pieces that arrive count as progress, so a slow link deposes nobody. If no coordinator reaches another by TCP, the lead changes every 3 s, and small entries such as a stop still commit.

Entries had 3 s too at first, and that deposed healthy leaders. A disk is always busy with a time mark, so a commit takes up to two fsyncs. Nobody was then elected in the 30 s that were watched.
They now have twice the 5 s after which a disk counts as failed. These are the seconds that a stop, a resume and a stop took, with every coordinator's fsync delayed:

| Delay | 0.4 | 3 s for entries | 10 s |
|---|---|---|---|
| 0.5 s | 0.6, 1.0, 1.1 | 0.9, 1.0, 1.0 | 1.1, 1.6, 1.9 |
| 1.2 s | 1.6, 9.6, 4.7 | 1.7, 7.1, 4.8 | 1.6, 4.8, 4.8 |
| 1.7 s | 2.3, 10.2, 5.0 | None was confirmed | 2.1, 10.2, 5.1 |
| 2.2 s | 3.1, 17.6, 8.8 | | 3.1, 17.5, 8.8 |

Enrolments of 2 and 1 million rows deposed nobody, on loopback with a debug build. A slow link under an enrolment was not tried.

## Calls that outlast `hard_ttl`

openraft gives a vote the shortest election timeout, 150 ms, and may cut it off then. It has no other setting for that. Keeping to it would elect nobody on disks with slower fsyncs,
and a longer election timeout would slow every failover. The pinned version lets calls finish, so the calls stay as they are. `a_voter_whose_fsync_outlasts_an_election_timeout_can_still_elect` and
`entries_commit_on_disks_whose_fsync_outlasts_a_heartbeat` guard an upgrade.

## Devices keep the last stop

When every server's disk goes back, only the devices can still know of a stop. Earlier ideas had them report a map version, which they learn late and which nobody signs.
The command is signed and comes at once, so it carries a stamp, and the device itself refuses. The servers need to believe nothing for the stop to hold.

| Question | Options | Chosen |
|---|---|---|
| What is the stamp? | The map version leaps to the time at each cold start, but within a history it only counts. Across two histories that grew from one backup, its order is not that of the orders | Cluster time, raised above every stamp in the settings |
| One stamp for the fleet? | It would let a moved device obey its new region. But after an unnoticed rollback, disarming any one region would lift the lost stop in all others | One for each region, and one for the fleet's stop. A disarming binds only in its region |
| One place in flash, or two? | With one, a disarming replaced a lost stop of the fleet, and a move then lifted both | Two, for 8 bytes more |
| Does a restore's own stop get one? | A rehearsal whose commands reached a real relay would then hold real devices until somebody resumed | No. It sends 0, which no device saves |
| Does a repeated stop get a new one? | Every device would write its flash for each | No |
| Clocks that were set back | A resume's time is then below the saved stop, and the fleet would show as armed while no device obeys | Hellos name the stop that holds a device. `status` shows that, and a resume outranks what it shows |
| Should the cluster stop by itself when devices say so? | Hellos are not signed by the cluster, so a few stolen keys could stop the fleet | No. It is shown, and alerts |
| A stolen key that names the highest stamp | One resume would use up all stamps | A resume leaps by a century at most. That leaves room for 5,800 of them |

A stop from a year ahead was played on real processes. With the clocks set back, cluster time stays ahead, so one `resume` lifts it. After a restore from before the step it takes two:
devices name their stop only under an armed command, so the first shows them as held, and the second outranks them. Naming it under the restore's own stop would spare that,
but every device that has ever been stopped would then count as held after every restore.
