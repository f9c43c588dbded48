# Cheaper takeovers

## The problem

Just after a gateway's death, 0.6.0 gave 21 to 31% of the heirs' core to setting up their new feeders: recalls 5 to 7%, loads, registers and reports 7 to 10%, joins and routes 3 to 4%, and new memory 4 to 12%.
A restarted gateway recalled more readings than it took live, for 9 s. Flooded gateways gave a quarter of their main threads to loads and registers. The aim was under 10% for the four.

`drills/overload/takeover` repeats that table with `perf`. All figures here are from six cores of a Xeon, model 207, on a machine that ran builds on its other cores.
Four gateways share one core. The same fleet loaded it by 54 to 76% from run to run, so compare a row with its own calm.

## Before and after

Percent of the core in the 4 s after the fault, with calm's share in brackets. Each column is one run. `loss.toml` had 750,000 devices and `restarts.toml` 650,000, and every run was safe.

| `loss.toml` | 0.6.0 | Before | Before | Before, void | After | After | Nearly all changes, void |
|---|---|---|---|---|---|---|---|
| The load in calm | 64 | 59 | 64 | 76 | 58 | 65 | 78 |
| Recalls | 5.7 | 5.7 | 4.3 | 6.4 | 1.6 | 1.6 | 2.8 |
| Loads, registers and reports | 5.7 (3.8) | 4.9 (3.1) | 5.1 (3.7) | 6.3 (3.9) | 3.9 (2.8) | 4.3 (3.6) | 5.1 (4.2) |
| Keys, joins and routes | 1.3 | 1.3 | 1.3 | 1.6 | 1.5 | 1.2 | 1.3 |
| New memory | 3.1 | 5.1 | 3.1 | 4.0 | 0.1 | 0.1 | 0.2 |
| **The four** | **15.7** | **16.9** | **13.8** | **18.2** | **7.1** | **7.2** | **9.5** |
| The four in the first second alone | 23.6 | 20.0 | 21.5 | 26.7 | 13.9 | 12.3 | 16.9 |
| The four from 1 to 4 s | 13.1 | 15.8 | 11.2 | 15.4 | 4.9 | 5.5 | 7.0 |
| Idle from 1 to 4 s | 0 | 4 | 2 | 0 | 14 | 18 | 0 |
| Live readings on time, s. 3 are due | 5.2 | 20.4 | 1.2 | 1.9 | 1.1 | 1.2 | 1.5 |
| Old readings under 1% of the intake, s | 6 | 4.5 | 4 | 5.5 | 3 | 3.5 | 5 |
| The judge's drain, s. 6 are due | 13.5 | 5.7 | 10.1 | 11.2 | 9.1 | 9.8 | 14.1 |
| Needlessly stale answers | Not noted | 256 | 0 | Not judged | 192 | 0 | Not judged |
| The largest server, MB | Not noted | 241 | 239 | 253 | 373 | 373 | 373 |

| `restarts.toml` | Before | After | Nearly all changes |
|---|---|---|---|
| The load in calm | 50 | 52 | 63 |
| Recalls | 4.8 | 2.0 | 2.3 |
| Loads, registers and reports | 5.1 (3.0) | 3.7 (2.9) | 4.9 (3.6) |
| Keys, joins and routes | 1.4 | 1.0 | 1.5 |
| New memory | 3.4 | 2.7 | 1.7 |
| **The four** | **14.7** | **9.3** | **10.4** |
| The four in the first second alone | 27.7 | 17.9 | 19.7 |
| Live readings on time, s. 3 are due | 5.0 | 0 | 4.7 |
| The judge's drain, s. 5 are due | 9.6 | 4.1 | 9.7 |
| Needlessly stale answers | 25 | 52 | 451 |

"Nearly all changes" lacks the sum by lanes and the loading of strays' keys. One late window sets the time for live readings, so the 20.4 s may be a stall of the machine. It was not traced.
**Neither drill passes, before or after.** `restarts.toml` ran below its stated load of 70%.

## The changes

The rows of the table tell the changes apart, except where a build had a switch for one.

| Cost | Cause | Change | Gain |
|---|---|---|---|
| A recall took about 25 ns a reading | Whether a seat is new in a block was a branch that no processor predicts. Rows were pushed, and each print worked out, one by one | `Decoder` resolves a block without branches, and fills a plane's cells and prints in vectors | 11 ns a reading |
| A second wave of recalls, 4 to 6 s after the death | A summary leaves empty while the new copy lacks its stretch, or while the seat's backlog waits for its ack. The duplicate still counted as answered, so its next retry was compared with the log | A withheld summary is no answer | In runs by turns, 0.9 and 2.3 million readings were decoded for disputes, against 5.1 and 6.4 without it. An earlier pair had 2.1 against 0.4, where the run without it had next to no duplicates |
| A gateway that hands over derived each device's key again | Strays never looked at the intake, which stays open in a handover | They try the intake's key first, and a train's keys are loaded together | Keys and routes in the first second of a restart: 5.1 to 3.3% |
| Dormant seats were sorted again at each load | A new owner's seats all look dormant, and each arrival spoils the sum of its group | No such sum in an intake's first 3 s | Sorting and picking out seats took 0.5 to 1.1% of the core for 3 s, and are gone |
| Unusual seats: unheard ones, and those with an outdated report | Gathering each into columns took four times as long as the vectorised rule | The register keeps each hello packed in 16 bytes, and the rule runs over a chunk where it lies | From 1 to 4 s after a restart, with calm's 0.3: 1.7 to 0.9% of the core |
| The sum of heard seats, in calm too | Half of its time was waiting for memory, and the compiler vectorises no loop that prefetches | 16 seats at a time, each into its own sum, with a prefetch between | From memory, 3.8 to 2.7 ns a seat with AVX-512, and 5.4 to 5.1 with AVX2, in a loop of its own. In the drill's calm, 2.2 and 2.6% of the core became 1.6 and 2.0. From the cache, 0.2 ns slower. Feeders of 100 seats gain nothing |
| New memory | See below | A reserve, and freed memory stays for a minute | 3 to 5% of the core became 0.1 after a loss. The two parts were not timed apart |

**The restarted gateway** needed no cause of its own. A new owner recalls the last 5 to 10 s of each feeder, so while feeders keep coming home it recalls more than it takes.

**The roofline** of a recall is about 5 ns a reading: 1 to read and check a block, 1.5 to unpack it, and 2.5 for the seat's history and sum, which are scalar. A key takes 100 ns, for each device that is taken over.

## New memory

An heir that takes 62,000 devices beside its 187,000 grows by about 100 MB. A heap profile with a slightly smaller fleet showed under half of the growth as live, and no large part: a third more of every table by seat, cells and acks that wait for a dead copy, and the backlog's queue. The rest are the allocator's holes.

A new megabyte takes 0.14 ms if this virtual machine has used the page before, and 0.7 to 2 ms if its host has yet to find one. So the same drill gave new memory 25% of its first second once, and under 3% some minutes later.

| Option | Verdict |
|---|---|
| Shrink each table | Not built. It would save about a third, in many places |
| Hold a reserve, and free it at the takeover | Not built. The allocator gives freed memory back within 4 s, and might do so at once |
| **Allocate a reserve each second, touch it and free it** | Chosen. The allocator hands out the lowest free place, so the reserve lies just where the next allocations go |

This moves a cost, and removes none: the pages are cleared in calm, at most 10 ms in a second. A gateway is larger in calm by 512 bytes for each device that it copies, up to 256 MiB.
In the drill the largest server had 373 MB, not 240. The first build also refilled the reserve during the takeover, which cost as much as having none. It now waits for 8 s of calm. A gateway that has just started has no reserve.

## An old reading in the simulation

The simulation charged an old reading 0.40 of a live one. Drills had measured 0.54, 0.64 and 0.63 at a load of 62 to 70%, and measured 0.55 here at 34%, in a void run. It now charges 0.60.

`a_pause_of_all_gateways_moves_nothing` then failed: live readings were late for 20.8 s. A step of the lane had 100 ms of live readings, and so outlasted a beat. Each hop of a commit waited behind one.

| Seconds until live readings were on time. 3 are due | Seed 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 17.2 to 20.8 | 14.0 | 4.8 | 0.2 | |
| A commit stops taking old readings after 100 ms, not 200. Not kept | 0.2 | 17.2 | 2.2 | 0.2 | |
| **A step has one beat's readings** | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |

`known_worst_day_collapses` keeps its two rows and its bounds. The restart of six gateways at 70% has live readings on time after 3.8 s, where the bound is 4.
The drain took 23 s in all. A gateway with over 128,000 devices had the largest step already, so for it nothing changes.

## What failed

- **Prefetching the next 256 seats before each sum.** In a loop of its own a seat fell from 3.2 to 2.3 ns. In the drill the burst of prefetches took all that the sum had saved.
- **Taking strays' keys from the intake, one by one.** Each waited for memory as long as deriving it had taken. Loading a train's keys together made it a gain.
- **That the calm cost had grown with the last fixes.** Loads, registers and reports took 3.8% of the core in 0.6.0 and 3.7% before these changes, both at a load of 64%.

## What stands in the way

- **The first second** still gives the four 12 to 20%. Of that, 6 to 9 points are the recall, 3 to 5 keys and routes, and 3 to 4 the loads that calm has too.
  Recalling the older of the two stretches only on demand would save about a third of the recall. The copy could derive keys beforehand, for 16 bytes a seat. Neither was built.
- **Duplicates.** An heir's first acks have no summary until its recall has ended and its new copy has the stretch, yet they give a credit. So devices resend what is saved: from 16,000 to 2.4 million readings in a run.
  No credit until the first summary would end that, and would delay the readings that are really lost. It was not tried.
- **The judge's drain** was 9 to 10 s where old readings had ended after 3 to 3.5. [It counts any reading that is 2 s old](overload-at-70-percent.md#what-they-show), as one is that its link has lost twice.
- **Needless marks** come just after the allowance of 3 s, in some runs: [marks-wait-for-refill](bugs/marks-wait-for-refill.md).
- **A gateway that has just started** faults in all its memory while it takes its feeders back.
- **The sum of heard seats** is 2 ns a seat from the cache, ten times a second: 3% of a calm gateway. That is about 200 vector instructions for 16 seats.

**Not measured:** a flooded gateway, though its unheard seats take the way of the unusual ones; a takeover with a full horizon; direct devices; any fleet over 750,000.
