# The log on disk

## The problem

A gateway writes about 10 MB a second for months. Restart time and memory must not follow that history. Damage
must cost only what it hits, and the refill from the other copy must not make a reading count twice. And the log
is not in the order of time: stragglers are up to 10 minutes late, and a repair appends blocks that are days old.

## Choices

These were reasoned, not measured against each other.

- **One log for all feeders.** A file for each feeder would take hundreds of syncs a commit, where this takes one.
- **An index for each segment, not for each hour.** An index by time would suit queries, but losing one would mean
  reading every segment to rebuild it. The first and last span of a segment are in its index's *name*, so a restart
  only lists the folder. Those bounds are useless for a segment with copied blocks, so once an index has been read
  its exact runs of spans stay in memory. `tests/log.rs` counts the files that a restart and a query open.
- **A new segment at each start.** Nothing is ever truncated, so no guess about where the good data ends can destroy
  any. After damage the reader tries each byte for the next block that passes its checksum.
- **A damaged block leaves the index file before its repair is committed.** In the other order, a crash leaves both
  listed, and the summary counts those readings twice until the scrub comes by.
- **Deleting is one rename,** to a name that says up to where readings are gone. Writing that in a file first would
  fail on a full disk, when deleting is needed most.
- **Retention spares the horizon, whatever the limits say.** Deduplication is rebuilt from the log, so a trimmed log
  would accept a resent reading again.

An index is a plain list in the order of the log, and a query filters all of it. Sorting it by feeder was left out, and
`cargo bench -p nordlicht-store --bench queries` shows no need so far. With 340 feeders and stragglers in every
segment, summaries take 0.05 ms for the last span, 9 ms for the horizon and 114 ms for an hour. One feeder's blocks of
an old span take 15 ms the first time, and then 2. That is one run, on a disk in memory.

## What the model found

`tests/model.rs` runs a log against a plain set, with crashes inside commits, torn sectors, full disks, failed syncs
and flipped bits. Its disk treats a failed sync as Linux does: the bytes can still be read, and are never written.

1. The first design cut the file back after a failed sync, and synced it at the next start. Seed 97 lost readings. The
   hole that we then found is a process that dies between the failure and the cut: its successor reads the bytes, syncs "successfully",
   and believes them durable. Now a commit syncs at least every 16 MiB, and a start *rewrites* the last 16 MiB
   before syncing. The cut is gone.
2. If that sync failed too, the log still opened and showed the blocks, refusing only commits. The model lost them in
   a later power cut, and a gateway could have acked duplicates on their strength. Opening now fails in that case.

3,000 seeds pass since (`STORE_SEEDS=3000`).

## What remains

- On a full disk that refuses even the rewrite, the log opens after a plain sync, and commits wait for the rewrite.
  Bytes of an earlier failed sync would be visible meanwhile. That takes a failed sync, a crash and a full disk at once.
- An unreadable sector counts as damage. If it became readable again after the refill, and its index were then lost
  and rebuilt, the log would hold those readings twice.
