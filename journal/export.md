# Export

## The problem

An analyst should get 10 million readings a second, and sums over them must equal the published windows. The
servers have no CPU to spare for it, and a short file that looks whole is the worst outcome.

## Choices

These were reasoned; only the result was measured, [below](#speed).

- **The client decodes.** A block is 3 bytes a reading and a CSV line is 97, so the servers only pass blocks on.
  Decoding and making Parquet cost about 210 ns of CPU a reading, nearly the servers' whole budget for saving it.
- **Small parts, fetched whole before any row is written.** A gateway's cursor means nothing to another gateway, so
  a stream could not resume after a failover without repeating rows. A part is some feeders for some spans, about 2
  million readings, and is simply fetched again.
- **Each part is counted against the published windows.** A gateway that has just dropped a damaged block, or come
  back empty, answers without error. The windows are read first; they only grow, and count only what is on two disks,
  so fewer readings than they state is proof of a gap. The end-to-end test empties every gateway, and demands the error.
- **Parquet without Arrow.** Each thread encodes whole row groups with the column writers, and the file only appends
  them. That keeps the Arrow crates out of the build.
- **What is deleted is an error too.** In 0.1.0, windows and commands that retention had deleted just made a shorter file, and
  readings with no window left got a warning. A range from before the cluster's start looks the same, and must go on working.
  The coarser windows tell the two apart: one is stale unless all its parts once existed. The first version demanded final ones. A real
  cluster whose retention had struck showed that to be wrong: windows that pass the horizon while it is off never become final.
  Gaps in the command log stay a warning, since every start and every crash of a holder leaves one.

## Speed

Gateways send their blocks unchanged, and the export decodes them on up to 8 threads, in about 300 MB of memory.
Measured with `nordlicht export readings --from -55s --to -5s` beside `nordlicht up --devices 200000`, all on 12 cores
of a busy 2.6 GHz Xeon VM:

| Output | Million readings a second | Bytes a reading |
|---|---|---|
| Parquet, three runs | 15 to 18 | 4.1 |
| Parquet, held to 2 of the cores | 7 | 4.1 |
| CSV (20 s of readings) | 7 | 97 |
