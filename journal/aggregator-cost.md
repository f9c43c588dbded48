# Where an aggregator's time goes

With a million devices, aggregators cost 76 ns a reading, where a3ccbe98's cost 54. The memos were suspected, since they are new. **They are not in the profile.**

This is one profile with call stacks, of two aggregators with 684 feeders in four regions, on a busy Zen 4. They took 118 ns for each of 1.4 million readings a second.

| Part | ns |
|---|---|
| Answering the drill's streams and queries | 27 |
| Loads: passing them on to controllers 10, reading them 8, receiving 5 | 23 |
| The links' thread, of which decoding 7 | 25 |
| Saving history, of which the command log's journal 11 | 16 |
| Taking windows | 10 |
| Ticks and views | 10 |

An aggregator now decodes the loads to mark feeders at risk, and a load that is joined with the hellos has more fields to pass on. That is my guess at the rise. I did not compare the two releases part by part.

The last loads are now kept in a hash map, which is cheaper to look up and to copy for a view. That was not timed.

| Not built | Estimated gain | Why not |
|---|---|---|
| Append to the journal, where each save replaces the file with two syncs | 7 | A new stored format |
| Let the main thread [read the streams](fewer-wakings.md) | 7 | Messages gather already, and history files are large |
| Loads five times a second, not ten | 8% of all servers with a million devices | The steering would learn of an overload up to 100 ms later |
