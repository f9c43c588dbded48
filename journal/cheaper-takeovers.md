# Cheaper takeovers

## The problem

Just after a gateway's death, 0.6.0 gave 21 to 31% of the heirs' core to setting up their new feeders: recalls 5 to 7%, loads, registers and reports 7 to 10%, joins and routes 3 to 4%, and new memory 4 to 12%.
A restarted gateway recalled more readings than it took live, for 9 s. Flooded gateways gave a quarter of their main threads to loads and registers. The aim was under 10% for the four.

`drills/overload/takeover` repeats that table with `perf`. All figures here are from six cores of a Xeon, model 207, on a machine that ran builds on its other cores.
Four gateways share one core. The same fleet loaded it by 54 to 76% from run to run, so compare a row with its own calm.

## The changes

The rows of the table tell the changes apart, except where a build had a switch for one.

| Cost | Cause | Change | Gain |
|---|---|---|---|
| A recall took about 30 ns a reading | Whether a seat is new in a block was a branch that no processor predicts. Rows were pushed, and each print worked out, one by one | `Decoder` resolves a block without branches, and fills a plane's cells and prints in vectors | 11 ns a reading |
| A second wave of recalls, 4 to 6 s after the death | A summary leaves empty while the new copy lacks its stretch, or while the seat's backlog waits for its ack. The duplicate still counted as answered, so its next retry was compared with the log | A withheld summary is no answer | Not shown by itself. The wave had 4.4 million readings in one run before, and at most 1.3 million in the runs after. But the one run with the change switched off had none either |
| A gateway that hands over derived each device's key again | Strays never looked at the intake, which stays open in a handover | They try the intake's key first | Not yet measured |
| Dormant seats were sorted again at each load | A new owner's seats all look dormant, and each arrival spoils the sum of its group | No such sum in an intake's first 3 s | 0.6 to 1.1% of the core for 3 s |
| Unusual seats: unheard ones, and those with an outdated report | Gathering each into columns took four times as long as the vectorised rule | The register keeps each hello packed in 16 bytes, and the rule runs over a chunk where it lies | Not yet measured |
| The sum of heard seats, in calm too | Half of its time was waiting for memory, and the compiler vectorises no loop that prefetches | 16 seats at a time, each into its own sum, with a prefetch between | From memory, 3.8 to 2.7 ns a seat with AVX-512, and 5.4 to 5.1 with AVX2, in a loop of its own. From the cache, 0.2 ns slower. Feeders of 100 seats gain nothing |
| New memory | See below | A reserve, and freed memory stays for a minute | Not yet measured |

**The restarted gateway** needed no cause of its own. A new owner recalls the last 5 to 10 s of each feeder, so while feeders keep coming home it recalls more than it takes.

**The roofline** of a recall is about 5 ns a reading: 1 to read and check a block, 1.5 to unpack it, and 2.5 for the seat's history and sum, which are scalar. A key takes 100 ns, for each device that is taken over.

## New memory

An heir that takes 62,000 devices beside its 187,000 grows by about 100 MB. A heap profile with a slightly smaller fleet showed under half of the growth as live, and no large part: a third more of every table by seat, cells and acks that wait for a dead copy, and the backlog's queue. The rest are the allocator's holes.

A new megabyte takes 0.14 ms if this virtual machine has used the page before, and 0.7 to 2 ms if its host has yet to find one. So the same drill gave new memory 25% of its first second once, and 2% an hour later.

| Option | Verdict |
|---|---|
| Shrink each table | Not built. It would save about a third, in many places |
| Hold a reserve, and free it at the takeover | Not built. The allocator gives freed memory back within 4 s, and might do so at once |
| **Allocate a reserve each second, touch it and free it** | Chosen. The allocator hands out the lowest free place, so the reserve lies just where the next allocations go |

This moves a cost, and removes none: the pages are cleared in calm, at most 10 ms in a second. A gateway is larger in calm by 512 bytes for each device that it copies, up to 256 MiB.
The first build also refilled the reserve during the takeover, which cost as much as having none. It now waits for 8 s of calm. A gateway that has just started has no reserve.

## An old reading in the simulation

The simulation charged an old reading 0.40 of a live one. Drills had measured 0.54, 0.64 and 0.63 at a load of 62 to 70%, and measured 0.55 here at 34%, in a void run. It now charges 0.60.

`a_pause_of_all_gateways_moves_nothing` then failed: live readings were late for 20.8 s. A step of the lane had 100 ms of live readings, and so outlasted a beat. Each hop of a commit waited behind one.

| Seconds until live readings were on time. 3 are due | Seed 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 17.2 to 20.8 | 14.0 | 4.8 | 0.2 | |
| A commit stops taking old readings after 100 ms, not 200. Not kept | 0.2 | 17.2 | 2.2 | 0.2 | |
| **A step has one beat's readings** | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |

The drain took 23 s in all. A gateway with over 128,000 devices had the largest step already, so for it nothing changes.

## What failed

- **Prefetching the next 256 seats before each sum.** In a loop of its own a seat fell from 3.2 to 2.3 ns. In the drill the burst of prefetches took all that the sum had saved.
- **That the calm cost had grown with the last fixes.** Loads, registers and reports took 3.8% of the core in 0.6.0 and 3.7% before these changes, both at a load of 64%.
