# One budget for a gateway's side work

**The problem.** Only sealing yielded to the main thread, by sleeping nine times as long as it had worked. Queries, counts, recalls, repairs and listings competed with live readings as equals.
On a busy gateway they took 41 to 47% of the core, and acks fell to a seventh: [recount-collapses-heirs](bugs/recount-collapses-heirs.md) and [device-queries-stop-acks](bugs/device-queries-stop-acks.md).

| Option | Outcome |
|---|---|
| Idle priority for those threads | Tried by hand on 0.6.0: live readings were on time after 35 s. But idle priority has no least share, a starved thread may hold the log's lock, and a container's CPU quota ignores priorities |
| Sealing's rule on every thread | Not built. A tenth of the wall clock for each thread is no bound: the four gateways of the cases have 27% of a core together, and each has up to eight such threads |
| One queue for all side work | Not built. A follower waits for only 2 s, and a slow upload or a large page would be ahead of it |
| **A share of the main thread's processor time** | Chosen. It holds on any core, however slow or shared |

**How it works.** A side thread books each piece of work. While the budget is tight, its next piece waits until the main thread has run 8 times as long, times the number of side threads that have work.
So together they get an eighth of what the main thread gets, in equal parts, with no lock between them. Otherwise nothing waits.

The budget is tight while the main thread waits for a core, and is over 75% busy or has not just rested. Without the 75%, side work would fill the core up to the point where the main thread never rests, and placement would take the gateway for saturated.

**Outside the budget** are the log's writer, the look at the disk, the files of power, and the short tasks of the thread for sealed files: the roster, memos, the scrub, a piece of a copied file, and a salvage.
Booking those against sealing was the first plan, but the scrub alone could then have used up sealing's least share.

**Figures.** Four gateways fill 69 to 71% of one slowed core, with 240,000 devices. These are single runs of the `cases` profile, on a machine that did other work on its other cores.

| Case | 0.6.0 | With the budget and the cheaper reads |
|---|---|---|
| 32 clients query devices | 26% acked. Devices hold 26 s. `queries` has 43% of the core | 100% acked. Devices hold 0.6 s. All 1,164 queries of 40 s get 200 |
| A death after 11 minutes | 14% acked. Devices hold 90 s. `queries` has 47% | 99 to 101% acked in each 10 s. Devices hold at most 0.6 s. `counts` has 2% |

The refill then took about a minute, and sealing the dead gateway's older readings another 30 s. The changes were not measured one by one.
