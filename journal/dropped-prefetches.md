# Prefetches that the processor drops

## The problem

With [the cipher for several keys](cipher-for-many-keys.md), taking a reading should have fallen from 95 ns to about 50. It rose to 140 ("Sift a train by its headers, and open one slot's readings together").
`perf annotate` put 55 ns on one load of a seat's newest reading, and 28 on loading keys. Both lines had been prefetched 16 frames earlier. The prefetches themselves took only 5 ns.

The loop for a reading has about 200 instructions, so the processor can't reach the next one's loads while it waits. Each hint that is lost costs a whole trip to memory.

## The experiment

A loop in C had the intake's shape: two cold lines for each frame, in the order of the seats' phases, 144 rounds of AES at 256 bits, and 130 other instructions. Figures are ns a frame, as medians of five, on a Zen 4 whose other cores were busy.

| Hints | `prefetcht0` | `prefetcht1` |
|---|---|---|
| None needed: all is in the cache | 30 | |
| None | 141 | |
| 32 in a burst, before each 16 frames | 87 | 38 |
| 16 in a burst, before each 8 | 47 | |
| Two with each frame that is taken, in groups of 16 | 70 | 32 |
| The same in groups of 4 | 37 | |
| None, but a short loop of real loads before the train | 43 | |

So an EPYC ignores a hint for the first level of its cache while about 16 lines are on their way there. It does not wait, as I had assumed. No manual that I had says so: this is inferred from the table.
The old loop had been safe by accident, since its slow cipher spaced the hints.

## What was changed

| Change | Intake on Zen 4, ns a reading |
|---|---|
| 0.6.0 | 97 |
| Groups of 16, with bursts of `prefetcht0` | 140 |
| `prefetcht1` in all of the project, and groups of 8 | 73 |
| Hints spread over the taking, and a real load of each seat beside its key | 72 |
| Groups of 4 inside the cipher's loop, without that load | 73 |

Each is one profile of four gateways with 143,000 devices each. Functions that had not changed differed by up to a tenth between them.

On a Zen 3, bursts of 32 were too many even with `prefetcht1`: gateways took 3.2 cores for 2 million devices, against 2.7 before. With groups of 8 they took 2.5.
With `prefetcht0` that build cost them 262 ns against 253, and the simulator 762 against 701, in one run each.

I could not profile there. So I took `prefetcht0` on the Zen 4 as a stand-in for a processor that drops more, and chose the shape that is quick under both hints: in C, groups of 16 took 70 ns and groups of 4 took 40.

## Wrong guesses

- **That the host had turned off speculative store bypass,** as an [earlier entry](gateway-columns.md#what-failed) suspects. A chain of dependent stores takes 0.7 ns each, so it is on.
- **That a train's start could be hidden.** The last frames of a train have no seats left to prefetch, so they might warm the next feeder's. In the C loop that gained nothing over one burst. Nor did running the cipher a group ahead.

## What is left

A train costs about 3 µs in the intake however short it is, by profiles with 75 and with 150 frames in one. The first dozen loads of a seat still wait, 14 ns a reading in all, although they were prefetched twice. A train touches about 20 pages, so I suspect walks of the host's page tables. The machine had no counters to show that.
Seats laid out in the order of their phase would put a train on 3 pages. That was not built: the register, the ledger and the loads all go by seat, and each enrolment would move them.
