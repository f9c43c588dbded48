# How readings are encoded

## The problem

The fleet makes 20 million readings a second, and each is stored twice. The targets are 4 bytes a reading, and
250 ns of server CPU for everything that happens to it, of which encoding was given 12.

A block must be decodable alone, because it is the unit of copying, of damage and of repair. It holds what one
feeder sent between two commits, about 400 ms, so a device appears in it only about twice. That rules out the
usual time-series codes, which follow one series through many points. By arithmetic, a reading costs 15 bits of
power, 7 of state, 6 of frequency and 1.5 of seat bitmap: 3.7 bytes before any header. So a seat's second
reading in a block is stored as a difference from its first, and the sample time, which follows from the seat,
costs nothing unless it is off schedule.

That leaves six columns of small integers, and the question of how to turn them into bytes.

## Four column encodings

All four got the same columns, and are in commit `5e185d4` as features of `nordlicht-store`:
`cargo bench -p nordlicht-store --features rice` (or `pco`, `zstd`, or none). One core of a 2.6 GHz Xeon VM, best
of nine passes, other work running. Sizes are exact; the same build's times moved by up to 15% between
runs, and by more when the machine was busy. Each cell is bytes a reading with the index / ns to encode / ns to decode, for the whole block.

| Traffic | Bit packing | Rice | pco 1.1, level 4 | zstd 1, bytes in planes |
|---|---|---|---|---|
| 1,700 seats | 2.85 / 13 / 7 | 2.83 / 23 / 19 | 2.68 / 44 / 15 | 2.67 / 42 / 39 |
| With steps and stuck meters | 3.47 / 13 / 8 | 3.28 / 23 / 20 | 2.81 / 47 / 16 | 2.85 / 46 / 42 |
| 200 ms blocks | 3.80 / 13 / 8 | 3.87 / 24 / 22 | 3.63 / 47 / 16 | 3.67 / 52 / 47 |
| 800 ms blocks | 2.37 / 13 / 7 | 2.30 / 22 / 18 | 2.22 / 43 / 15 | 2.15 / 30 / 29 |
| 8,000 seats at 25 ms | 1.98 / 17 / 8 | 2.00 / 29 / 25 | 1.85 / 51 / 15 | 1.70 / 23 / 22 |
| 100,000 seats | 2.84 / 19 / 9 | 2.82 / 32 / 23 | 2.61 / 59 / 16 | 2.55 / 24 / 19 |
| 200 seats | 3.10 / 13 / 8 | 3.08 / 23 / 20 | 3.20 / 67 / 40 | 3.34 / 195 / 159 |
| 20 seats | 5.46 / 15 / 13 | 5.44 / 28 / 23 | 7.73 / 221 / 127 | 7.57 / 1,407 / 1,329 |
| Stragglers | 18.6 / 48 / 26 | 18.6 / 62 / 37 | 20.9 / 245 / 144 | 20.8 / 1,482 / 1,325 |

- **Bit packing** stores groups of 64 in the width of their range, or as a list if nearly all are zero.
- **Rice** codes were expected to win on Gaussian noise, and saved 1%. Their centre was a median of five values,
  whose own error probably ate the gain; a better centre would have cost more time still.
- **pco** and **zstd** win where a column has two clusters, as after a frequency step: 19% and 18%. On calm traffic
  they save 6% for 30 ns, an eighth of the whole CPU budget. Both have a cost for each call that small feeders
  can't spread. zstd was given a new context for each column, so its figures for small blocks are unfairly bad.

Bit packing stays. It meets the size target wherever any of the others does, and is the fastest in every row.
**The length of a block matters more than the encoding:** 200, 400 and 800 ms give 3.80, 2.85 and 2.37 bytes. Anyone
who shortens the commit interval to speed up acks pays for it here.

No encoding gets a 20-seat feeder under 4 bytes: its 40 readings carry a header, three planes' totals and
fingerprints, and an index entry. Those fields let the second gateway check and count a block in 0.2 ns a row
without decoding it, which is worth more at the sizes that make up the fleet.

## Most of the time was sorting

Rows arrive in the order of their phase, which scatters seats on purpose.

| Attempt, 1,700 seats | ns a row |
|---|---|
| A list of row indexes for each plane, ordered through a bitmap, then a gather (`2d24396`) | 20 to 23 |
| One scatter into a grid of (plane, seat) cells, after a pass to find the last seat | 14.6 |
| The same without that pass, guessing the last seat from the first 64 rows | 21.0 |
| The pass back, and a shortcut for readings on the 200 ms schedule (`e00791d`) | 13.0 |

Dropping the first pass looked like a free gain, and was the worst change. The rows are not in the cache, in the
benchmark as in a gateway with hundreds of feeders. Our reading is that a plain loop fetches them at the speed of
memory, and the scatter, whose addresses depend on each row, does not.

13 ns misses the 12 that was planned. In the profile, packing is about an eighth of it; the scatter and the loop
that makes totals, fingerprints and differences share the rest.

## Doubts

The traffic is synthetic. Real meters may have coarser steps, which pco would exploit and bit packing does not.
No arm64 machine was measured; the code uses no vector instructions by name.
