# Sealed files, and whether to encode readings twice

## The problem

The log took 2.86 bytes a reading, 10 TB a day for two copies, and the aim was 2.0. Its blocks hold 400 ms, so each device is in one
about twice, and half of all readings pay for a whole power value. [column-encoding.md](column-encoding.md) had already found that
a block's length matters more than its code. Past the horizon a feeder's span is complete, and can be one block of 50 readings a device.

But the server's whole cost was 250 ns a reading, and had to fall. And whatever is done is done twice: each holder seals from its own log,
or else the whole history would cross the network once more.

## Three ways

`cargo bench -p nordlicht-store --bench blocks`, one core of an AMD EPYC VM, best of nine passes, with other work on every core.
Sizes are exact. Times moved by up to 60% between rows of one run, so the lowest among like rows is given.

| Bytes a reading | Keep the blocks | One ordinary block a span (`27dcb46`) | Packed by seat (`745e212`) |
|---|---|---|---|
| 1,700 seats | 2.86 | 1.89 | **1.74** |
| Meters in 10 mHz steps | 2.86 | 1.89 | **1.36** |
| Mixed meters with a bias | 2.96 | 1.99 | **1.55** |
| A step each second, 2% stuck | 3.49 | 2.67 | **2.37** |
| 200 seats | 3.21 | 2.06 | **1.75** |
| 20 seats | 6.65 | 3.66 | **1.87** |
| ns to seal, on each holder | 0.2 | 22 | 13 |
| ns to verify by decoding, on one | 7 | 10 | 6 |

Keeping the blocks was not built as a file format: its column is the log's own size, and the time to check and decode a block.

- **Keeping the blocks** misses the size, and has a second fault. Two logs cut the same readings into different blocks after any
  repair, so two holders' files would differ. Then a copy can't be checked against one seal, or fetched from either holder.
- **One ordinary block** was the first version, since it needed no new code. It meets the size only on tame data, and is the slowest: it makes rows,
  sorts them again, and works out totals that nobody reads.
- **Packing by seat** gives each device its own widths, so one stuck meter or one restless inverter costs only its own series. It goes from
  column to column with no rows between, 64 seats at a time.

Packing stays. On the simulator's own logs it gives 1.70, 1.85 with steps, and 1.32 with coarse meters. By arithmetic the noise alone
is 1.35 to 1.4 bytes with the default meters, so an entropy coder could save a fifth at most. None was tried.

**The price is 32 ns a reading** (13, 13 and 6) before the kernel, an eighth of the old total, for 4 TB a day less. With the disk and in a
debug build, on a machine at five times its capacity, one holder took 25 ns and the check 9.

## What was learnt on the way

- **A packed block has no totals.** The plan was to keep the planes. Then they gained a median, which can't be added up from parts, and working it
  out would have cost every reading for the sake of a rare recount. So a reader turns a packed block into an ordinary one, and nothing
  else had to learn the format. A device's page skips that, and makes rows of one seat only.
- **The fingerprint of values is taken as the log's blocks are decoded,** and checked from the packed bytes. So it covers the transposition too.
- **A wrong guess:** that decoding the log lost its time to the branch between a seat's first and later readings. Without the branch,
  decoding took 7.6 ns against 7.2, and it went back in. Probably the pattern repeats from block to block, and is predicted.
- **A past with one window a minute** took 7.3 bytes a reading, as series of one. Spans of under four planes are now sealed as ordinary blocks.

## Damage

A damaged file is renamed and kept. Deleting it would have turned one flipped bit in a last copy into 460 MB lost. The query that finds the damage fails,
since the catalogue still vouches for the file. Later ones get the good blocks, which an export can unite with another damaged copy's.

The old scrub read 4.2 MB/s behind a writer of 9.7, on the thread that fsyncs, and began again at each start. The new one sets its rate from
the folder's size, so that a pass takes half the period: a file that is sealed during one pass is in the next. The log has no scrub, since sealing reads all of it.

A log whose files were deleted went on acking into them, since an open file outlives its name. Each commit now looks the name up, before the write
and after the sync. The look before is for a file that was emptied, which the write would bring back to the right size.

## Sizes and costs in 0.5

Bytes a reading, for one copy with its index, on the logs of 45 s drills of 40,000 simulated devices on 24 feeders:

| Meters and grid | In the log | Sealed |
|---|---|---|
| Default meters, calm | 2.82 | 1.70 |
| Default meters, four steps of 100 to 250 mHz | 2.84 | 1.85 |
| Meters in 10 mHz steps, calm | 2.84 | 1.32 |

In those drills an aggregator took about 17 bytes for each feeder and 200 ms window.

`cargo bench -p nordlicht-store --bench blocks` has more shapes. These are from one core of an AMD EPYC VM, best of nine passes on a busy
machine, without the disk. Blocks hold 400 ms unless stated. Power is anywhere within ±11 kW with 20 W of noise, and frequency has 5 mHz.
A reading is encoded once, sealed on both holders, and verified on one.

| One feeder | Log, bytes | Encode, ns | Decode, ns | Sealed, bytes | Seal, ns | Verify, ns |
|---|---|---|---|---|---|---|
| 1,700 seats | 2.86 | 13 | 7 | 1.74 | 13 | 6 |
| The same, half of them in 10 mHz steps, all with a bias | 2.96 | 12 | 8 | 1.55 | 15 | 7 |
| The same, with a frequency step each second and 2% stuck meters | 3.49 | 14 | 8 | 2.37 | 14 | 6 |
| 1,700 seats, 200 ms blocks | 3.82 | 13 | 8 | 1.74 | 14 | 5 |
| 8,000 seats at 25 ms | 1.98 | 16 | 7 | 1.72 | 23 | 6 |
| 100,000 seats | 2.81 | 16 | 13 | 1.74 | 24 | 6 |
| 200 seats | 3.21 | 15 | 8 | 1.75 | 15 | 6 |
| 20 seats | 6.65 | 24 | 16 | 1.87 | 27 | 6 |
| 40 stragglers over 10 s | 26.87 | 58 | 33 | 17.92 | 140 | 86 |

Its columns for sealing and verifying are upper bounds but for the last two rows: the first row takes 7 and 3.5 ns on an idle core.
Sealing starts after 11 minutes, so a shorter drill's figure for CPU leaves it out.

The log's indexes take at most 40 MiB of memory. A sealed file's index is read for each query. With 60,000 sealed files instead of 6,000,
a gateway of `nordlicht up` with 12,000 devices peaks at 66 MB instead of 62 (mean of three), and takes about 0.1 s longer to start, since it lists its folder.

A gateway's ledgers take about 1.5 kB of memory for each device that it owns, and 0.4 MB for each feeder that sends anything. Its windows of power take 10 to 20 MB of disk a day for each feeder.
