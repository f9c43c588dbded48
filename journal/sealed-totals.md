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

## What is left

That only undoes what the count had added. Sealing costs about what it did in 0.4, where the aim is half, and it still comes in a burst.

- Two thirds of packing is the decoding of the log's blocks, reading by reading (7 ns).
- Both holders pack the same bytes. If one packed, and the other received the file and decoded it against its own log's fingerprint, the whole would be about 19 ns by arithmetic. That changes who waits for whom, so it belongs with pairs that seal by themselves.
