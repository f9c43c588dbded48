# What age costs a gateway

## The problem

Sealing was known to add a third to a gateway's time, and its memory to grow to 1 GB, but neither had been taken apart at full size. [A drill that starts old](aged-drills.md) makes that a matter of two minutes.

All figures are from a Xeon (model 207) that was shared with other work. Drills had 6 cores, 572,000 devices and two gateways. So each gateway owned 286,000 devices on 171 feeders and copied as many, as at full size.
They had a whole horizon and a period of 120 s, which is sealed at 1.4 times the pace of its readings.

| Before | New | Old |
|---|---|---|
| The main threads, in seconds of 22.5 | 10.9 | 10.9 |
| The threads that seal | 0 | 3.0, which is 16 ns for each reading and holder |
| A gateway's memory, MB | 242 | 765 |

So age costs the main thread nothing that shows. Sealing adds 26% to a gateway while a period lasts, and that is three quarters of the time.

## The time

| Of sealing | Share | Why |
|---|---|---|
| Writing each seat's series | 28% | It picked 50 values out one by one, and each loop over 49 or 50 ended in a scalar remainder |
| Unpacking columns | 26% | A scalar routine for each width, and two copies |
| Dealing the columns out to seats | 21% | A loop over bits |
| The check's fingerprint | 11% | 24 instructions a reading, for two multiplications |
| Laying the table out, and totals | 7% | |
| The disk, the index and checksums | 5% | |

Nearly all is computing, on 64 values at a time. So the work on one such group became a trait, `Lanes`, with a plain way, AVX2 and AVX-512. A series is worked on in whole groups, whose rest is rubbish, and 64 seats are turned round at once.
The bytes are the same: `tests/same_bytes.rs` pins those that the code before gave, for each of the three ways. Two sealers of different releases or processors have to agree.

Nanoseconds a reading on one core, without a disk, with the shapes of `benches/blocks.rs`. Each row adds to those above, and is the best of nine passes.

| 1,700 seats | Encode | Seal | Check |
|---|---|---|---|
| Before | 13.3 | 9.8 | 4.2 |
| Columns, rows and series by groups, turned by the compiler's vectors | About the same | 7.2 | 2.9 to 3.4 |
| Turned by three deals onto four piles | | 5.8 | |
| The fingerprint's words made by vectors, and multiplied apart | | | 3.0 |
| At the end | 11.7 to 12.6 | 5.7 to 6.1 | 3.1 |

| Before, and after | Encode | Seal | Check |
|---|---|---|---|
| Stormy | 15.1, 14.2 | 12.0, 8.4 | 4.6, 3.4 |
| 8,000 seats at 25 ms | 16.9, 16.0 | 21.7, and 8.7 to 16 | 4.3, 3.1 |
| 200 seats | 14.7, 13.8 | 10.4, 6.9 | 4.2, 3.1 |
| **20 seats** | 27.3, 24.9 | **26.9, 28.7** | 4.5, 3.4 |
| **40 stragglers** | 123, 120 | **258, 357** | **84, 110** |
| 1,700 seats, both builds held to AVX2 | 15.8, 13.4 | 10.0, 8.1 | 4.2, 3.5 |
| **20 seats**, the same | 28.7, 25.3 | **26.5, 33.1** | 4.5, 3.8 |

A row of 64 costs the same however few seats it has, so the thinnest spans are dearer than before. Without vectors, sealing 1,700 seats takes 10.3 ns. No arm64 machine was measured.
The gain at 25 ms came from taking timings by rows too, and from counting a window's devices by its bits: 20.5 ns without those.

In drills with a short horizon, the two builds took turns. The later one also had other work on takeovers, which the threads that seal don't run.

| Seconds of 22.5, both gateways | Before | After |
|---|---|---|
| The threads that seal | 3.71, 2.76, 2.51 | 2.05, 2.59, 1.66 |
| The main threads | 10.5, 10.4, 10.4 | 9.7, 10.5, 10.3 |

By the medians, sealing takes a quarter less, and adds 19% to a gateway where it added 25%. The runs overlap, so that is less sure than the bench. The encoder's gain doesn't show in them.

### What failed

These were tried on the bench and never committed.

- **Turning by plain Rust.** Six deals onto two piles need no intrinsics, but the compiler made masked, unaligned loads of them, which took 35% of writing the series.
- **The fingerprint in a function that has vectors.** The compiler then moves each product out of a vector and back, at 2.5 ns against 1.5. By a count of instructions, multiplying in 32-bit halves would gain nothing on this processor.
- **The same split in the encoder,** and its scatter with BMI2 and one check less. Neither gained anything.
- **Plain lanes, left to the compiler's AVX2.** Sealing took 11.1 ns, against 10.0 before, so AVX2 got code of its own.

## The memory

| An old gateway has more | MB, by arithmetic |
|---|---|
| The bits of 1.1 million windows, at 224 bytes | 245 |
| Their entries and packed sums, at 64 and about 80 bytes | 158 |
| The log's indexes | 40 |
| Buffers for sealing, and what the allocator keeps | The other 80 |
| An owner's prints of 128 stretches, at 4 bytes a seat. A drill that starts old lacks them | 146 |

Nearly every window has just the seats of the window before, so a span's equal windows share their bits once it is packed, and a late reading copies them first.
That alone took a gateway from 736 and 794 MB to 499 and 504, and its peak at the start from 956 to 677. The main threads took 11.0 s, against 10.9.
A feeder on which some device comes or goes in every window gains nothing.

## What stands in the way

- Sealing reads 2.9 bytes and writes 1.7 for each reading. In the slowest run after the change, that was 38% of it: 14% for copies in the process, 12% for clearing new pages, and 11% for reading the log. In the profile before, those three hardly showed. A drill's disk holds unsynced bytes in memory, and may cause the first two. That was not looked into.
- Of the computing, the check's multiplications are 0.7 ns for each holder. The largest part is 2.5 ns for a series: four searches for the least and the greatest, each of which a branch waits for.
- The encoder's 12 ns are mostly scalar: 3 to sort cells into planes, 1.4 to fetch them, and 4.7 for differences and fingerprints. Sorting into rows of 64 seats would let `Lanes` do the differences, and was not built.
- The prints are sums of hashes, so they don't shrink. Dropping the old ones would have every long outage read the log.
