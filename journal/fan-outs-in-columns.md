# Fan-outs in columns, and what else the simulator's links cost

All figures are thousandths of a core, from profiles of drills on 6 cores of a shared Xeon (model 207), whose other cores were compiling. Functions that had not changed differed by up to a quarter between runs.
So each change is judged by its own functions, in one run before and one after, or by variants that took turns every 130 ms within one run. Nothing here was timed at full size.

## The problem

With 4 million devices the simulator took about 525 ns a reading in calm, against a limit of 190. With 600,000 it takes 371 of these 6 cores, once all have attached:

| | Of 1,113 |
|---|---|
| Samples: meter, firmware, and waiting for the next homes | 225 |
| Commands, with their record and fan-outs | 150 |
| Acks, with their cipher and record | 125 |
| Links, sealing and copies | 110 |
| The record of samples | 60 |
| Voters, greetings and reports, which I put at 3% of the wakes | 110 |
| The kernel, a third of it for sleeping and waking | 182 |

**The aim is missed: calm is no cheaper.** The gains below are about what [the real rule for repeats](untidy-links.md) costs there. They count in drifts.

The rows are rough sums of functions, and the rest is spread thinly.

## Fan-outs

In a drift, each device got seven commands for a reading. Each copy took a walk to its line, a draw and a division: 3 ns, or 0.4 cores at full size.

A fan-out now reads three small columns, and draws 16 links at a time from a hash of the link's number. It leaves out voters, faulty lines and mishaps, about one link in fifty. Those go through the usual code one by one, from the same bits.
`columns_give_the_arrivals_of_copies_that_cross_one_by_one` compares the two ways.

| A ramp in a storm, 360,000 devices | Before | After |
|---|---|---|
| Spreading | 39 | 11, without the links that are left out |

Those had under a third of the whole in a later run.

What is left is the order of the links, which is turned into places for each fan-out, and the count of arrivals for the lag. Together they take about 1 ns a copy.

## Memory

A reading touches about 11 lines of the cache, and writes to 8. The loop of samples fetched all 8 of the next home, and waited for that, while the loops after it left memory idle.

| The next home's lines, in one run | The whole simulator |
|---|---|
| All in the loop of samples | 1,246 |
| Every second one, and the processor is left to fetch its neighbour | 1,378 |
| Only the first, and the processor is left to follow the stream | 1,382 |
| **Four there, two while trips are drawn, and two while frames are bundled** | 1,199 |

In a second such run, the three loops took 282 before and 264 after, and the totals were equal. So the gain is between 0 and 4%.

**Wrong guesses:** that the processor's own prefetchers would follow homes that lie in a row. And that a loop of its own for the meters would help ("Read a round's meters in a loop of their own…").
A meter is a chain of some 100 cycles, which had a fifth of the samples' time, and short loops overlap such chains. But the loops together took 289 against 264: the wait only moved to the first touch of each home.

## Floods

By the profile, a burst of 20 frames takes about 1.1 µs, of which the kernel has 0.2. Much of the rest was one kind of stall: a wide read of something that has just been written in narrow parts waits for *all* earlier writes, and those had missed the cache.
Fetching the kept readings first took `Join::seal`, where the wait showed, from 46 to 23. But the functions around it rose by as much, in a run that was slower throughout. **No gain is shown.** The same goes for building a sample in place in the general wake: its 13 moved to the next such read.

## What stands in the way

- No function has more than a sixth of the time, and no instruction much more than 1%. [Earlier entries](simulator-storm.md#what-failed-in-calm) found the same on other processors.
- I estimate a voter's or greeter's wake at 1 µs, in three trips to memory one after another: home, contacts, and the concentrator's lane. Only a few are due in each tick, so little overlaps.
- Scaled up from 90,000, a flood of 285,000 devices takes about one core. Its frames are copied three times on their way into the kernel, as in a real concentrator.
