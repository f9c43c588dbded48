# Open files: `export --final`, `--device` and `energy`

## The problem

A trial as a new user found that only this program could read the archive, that adjoining exports missed backlogs, and that
one device's history came at 880 rows a second. Nothing gave an operator the energy of one home.

## Decisions

**The unit is an hour of a run of feeders, and its name is fixed.** A sealed period has 10 minutes and a quarter has 15, so an
hour holds both whole, and a month is 720 files for one device.

| Option | Why not |
|---|---|
| A file for each feeder | The trial's fleet (120 feeders of 15 devices) would get 86,400 files of 900 rows a month |
| A file for each region | At full size 6 billion rows, and a footer of 15 MB that every query must read |
| Runs chosen anew at each try | After a crash and an enrolment, old files would overlap new ones, and a glob would count rows twice |

So the first run picks a number of feeders with about 2,000 devices, and keeps it in `export.json`. A rerun then overwrites
what a crash left, and needs no cursor and no deletion. The manifest goes last, and is the only record of progress.

**The check is by minutes, after sorting.** `export readings` reads every 200 ms window, which took 28 s a day in the trial.
A final minute has an exact count and energy, so 60 rows for each feeder prove as much. Sorting also puts the copies of a reading
side by side, so no union of blocks is needed, and packed blocks are decoded once (`Block::rows_of`) and not encoded again.

**Memory is bounded by an external sort.** Holding an hour's blocks and decoding them for each range of devices needs no disk, but
3.6 GB for a feeder of 100,000. Runs of 2 million records are ranked by a counting sort, and go to a nameless file.

**An outage is no loss.** An hour is written once, so a timer with `--allow-missing` would make every restart of two gateways a
loss for good. Only what the coordinators have recorded as lost, or retention has deleted, is written by default.

## What was wrong at first

- I took `stale_cause: lost` for the sign of a loss. A minute that was final stays final when its files are lost later, so such an
  hour waited for ever. The case `manifest-names-losses-and-no-outage` showed it. The list of losses now decides.
- I expected small row groups to make one device's month quick. DuckDB spends most of its time on the footers.
  These are its CPU-seconds for 720 hours of 1,700 devices at 5 Hz, on files that pyarrow rewrote:

  | Rows in a group | Rows in a page | Footers alone | One device, all columns |
  |---|---|---|---|
  | 65,536 | default | 35 | over 31 |
  | 262,144 | one page | 8.4 | 19 to 23 |
  | 262,144 | 16,384 | 8.3 | 14 to 21 |
  | **524,288** | **16,384** | 4.3 | 14 |
  | 1,048,576, device in a dictionary | 16,384 | 3.0 | 13 |

  Small pages cost 3% in size. Leaving out most columns' statistics gained nothing.

## Times

AMD EPYC (Zen 4), a development build with `export`, `store` and `parquet` optimised and the aggregators not. The cluster shared
the cores with the export. One run each, on a busy machine.

| | A month, 1,800 devices on 120 feeders, a reading a minute (8 cores, 4% steal) | 1,700 devices on one feeder at 5 Hz (4 cores, 24% steal) |
|---|---|---|
| `--final`, one hour | 108,000 readings: 0.4 s | 30.6 million: 10.6 s, 171 MB of memory, 1.6 bytes each |
| `--final`, all | 77.6 million: 57 s, 244 MB | |
| `--final`, nothing new | 0.1 s | 0.1 s |
| `energy`, one hour | 0.6 s | 6.2 s |
| `--device`, 14 minutes | 0.1 s | 0.5 s |
| `--device`, all | 43,163 readings: 3.2 s (13,000 a second) | 2.4 hours, 42,900: 1.8 s |
| DuckDB, one device's month, 4 cores | 0.8 to 1.3 s | 13 million rows, from one real hour linked 720 times: 3.1 to 3.4 s for time and power, **6.6 to 7.9 s for all 16 columns** |
| DuckDB, every home's energy | 0.4 s | |

**The month again, on idle cores.** The 6.6 to 7.9 s above missed the aim of 5, and nothing was changed to meet it: those four cores had lost a quarter of their time to the host.
`drills/device-month` now repeats the measurement. On a Zen 5 with under 1% withheld, with DuckDB 2.0.1, for the first, the middle and the last device:

| Cores | All 16 columns, s | Time and power, s |
|---|---|---|
| 8 | 2.2, 2.5, 2.6 | 1.6, 1.3, 1.1 |
| 4 | 3.0, 2.9, 2.7 | |
| 2 | 4.0, 4.5, 4.8 | |

The 720 files are links to one, so they were in the page cache. A real month of that feeder has 37 GB, of which the query reads the footers and at most two of each file's 59 row groups.

`--device` gains from asking for 8 hours at once, and from asking for one page's time, which spares the search for the first block.
It is still one request for each hour, and a gateway reads the whole feeder's blocks for it. A month at 5 Hz on a large feeder would
take minutes, so that is a job for the open files.

## What stands in the way

The export takes about 250 ns of CPU a reading in this build, 60% of it in the Parquet library's encoders. The full fleet's
20 million readings a second would need 5 cores, which is within its 8 threads, but all blocks would pass through one aggregator
at 40 MB/s. That was not run.
