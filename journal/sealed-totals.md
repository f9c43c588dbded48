# Totals in sealed blocks

**Problem.** Since [`final` means sealed and closed](closed-periods.md), every window is counted once more from the sealed files, for each of its region's aggregators that asks.
Packed blocks had no totals, so a count unpacked one into rows, and encoded those as an ordinary block. That cost more than sealing it.

All figures are ns a reading from `cargo bench -p nordlicht-store --bench blocks -- "1,700 seats"`, two alternate runs on an idle core of an AMD EPYC (Zen 5).

| | Pack, on each of two holders | Decode once, to check | Count, up to twice | All | Bytes a reading |
|---|---|---|---|---|---|
| Before | 10.5, 10.5 | 5.3, 5.2 | 17.3, 16.5 | 60 | 1.74 |
| Totals in the block | 11.5, 11.2 | 5.5, 5.3 | 0.1, 0.1 | 28 | 1.76 |

| Option | Outcome |
|---|---|
| Count straight from the series | Not built. It can't beat the 5.3 ns of decoding them |
| Keep the live totals | The sums would be right. But a median over a window's commits depends on how they were cut, and a final window must not |
| Totals in every block | They take about 35 bytes a window, which doubles the block of a feeder with 20 seats |
| **Totals from 500 readings a plane on** | At most 4% more room. Smaller feeders are counted as before |

The packer takes the sums from the log's planes, and finds only the medians anew. If two files have readings of one feeder and span, as with a supplement, the stated totals are ignored and the union is counted.

**Wrong guess.** The packer hashed every reading, although the planes already have fingerprints. Taking those instead was meant to pay for the medians. The two together cost 0.9 ns more, since the hash had run in the shadow of the decoder's stores.

## Packing from columns

That had only undone what the count added, and the aim was half of 0.4's cost. Two thirds of packing was decoding the log's blocks reading by reading, with a branch between a seat's first and later readings, and moving rows of 12 bytes twice.
The packer now decodes each block's columns straight into a table of seats and planes, first readings and later ones in two loops, and a series is columns too. The bytes are the same: the checksums of all eleven shapes of the benchmark agree.

| ns a reading, one run on an idle core | Pack, before | After | Verify, before | After |
|---|---|---|---|---|
| 1,700 seats | 10.2 | 7.2 | 5.3 | 3.5 |
| 8,000 seats at 25 ms | 20.3 | 14.4 | 5.7 | 3.8 |
| 20 seats | 21.8 | 29.8 | 5.6 | 6.0 |
| 40 stragglers | 138 | 241 | 92 | 80 |

So tiny feeders lose, by some microseconds a span. Wider vectors by `multiversion` showed no gain beyond the noise of a crowded machine. The check by decoding now follows each block at once, so that it is [spread](sealing-by-pairs.md) with the packing.

On real processes, `up --devices 60000` ran for 100 s, and was started again after the horizon. The CPU time of the gateways' threads for sealed files, for 29 million readings, both holders and the kernel together, in three alternate runs on four cores:

| | ns a reading |
|---|---|
| 1d9787c | 55.1, 57.5, 53.5 |
| Now | 36.6, 39.2, 40.2 |

**That is 0.70 of the release, and the aim of 0.48 is missed.** A profile of that thread:

| Share | |
|---|---|
| 21% | Kernel, of which two fifths clear fresh pages |
| 15% | Gathering each seat's series from the table, and choosing its form |
| 14% | Filling the table |
| 10% | Writing columns |
| 10% | Reading columns |
| 6% | Copying and clearing memory |
| 5% | Hashing, for the check |

## What is left

- Both holders pack the same bytes. If one packed, and the other received the file and decoded it, the whole would be about 28 ns by arithmetic, which is the aim. It was not built. It would send 1.76 bytes a reading between the sites, on top of the log's 2.86,
  and the second holder's seal, which now catches a damaged log, would need a replacement.
- A series has 50 values, so its loops are mostly their own tails. Working on 64 seats side by side would avoid the gathering too.
