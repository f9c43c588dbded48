# No count falls silently

## The problem

Restore the coordinators from a backup, give one gateway of a pair an old snapshot of its disk, and remove the other. The catalogue of the backup knows of no later reading, the snapshot is as long as the backup says,
and the one disk that knew better is gone. On 0.5.1 the windows then became `final` with **0 of 463** acked readings in a first trial, and 0 of 200 in the case `old-snapshot-passes-for-whole`. No loss was named, and the export exited 0.

The aggregators saw it: they had stored the published counts, logged a warning, raised a counter without an alert, and overwrote the counts.

## The rule

A window never becomes `final` with fewer readings than were published for it. It is no fix for one cause: whatever makes stored readings vanish, the published count is evidence that they existed.

- `Row::merge` is the one place where a final count meets another copy, be that the stored row, memory, a coarser sum or the other owner's. If the count falls short, the higher totals stay and the row is not final.
- The aggregator reports the shortfall every second until the catalogue has a loss for it. It stores nothing for that: the row isn't final, so the next life counts again and finds the same.
- The loss is an ordinary `possible` one, so pages, exports, `status` and the alert needed no change.
- After a restore the catalogue remembers an *uncompared* time. In it, `final` windows are counted again too, unless each feeder has a file from before the restore. So are windows of which no file is left, which used to be skipped.
- If a log was lost unheard, that time is `stale` until every region has reported it compared.
- A shortfall in undone time is named up to the restore. A crash takes the aggregators' last 2 to 12 s of counts along, and an old snapshot lacks those readings too.
  Those windows are counted first, so a final count of undone time is `stale` under a loss that nothing can withdraw, unless every device has a reading.
- The memos carry the doubt through a further restore.

## Wrong guesses

- I took `Row::merge` to see every shortfall. But a row has one grade, so beside a feeder with a named loss no row is final, and its neighbours were never compared. One of the [stories](stories.md) lost readings so. They are now compared apart.
- The first version named only the windows that fell short, and left the crash's last seconds `final` and empty.

## Options

| Option | Why not |
|---|---|
| An alert on the old counter | A warning is no mark: pages and exports still pass for whole |
| Store the lower count, and mark it | Destroys the only true figure |
| End the `stale` when the undone time is sealed, with no word from the aggregators | Leaves the seconds, or at size minutes, between the sealing and the count unmarked. Pages are served by any aggregator, and only a region's owners count |
| Count all `final` windows of the undone time again | A day of 4 million devices is 5 TB to read. A file that was sealed before the restore is the one that was counted |
| Send the loss as an `ArchiveStock`, which 0.5.1 would take | Each 10 s would be a loss of its own, and the list holds 16. It also replaces a real audit that waits at the leader |
| Make the doubt a `lack` like the others | A lack keeps a count from being final, so the doubt would wait for itself |

## What it costs

- **It over-marks** where an aggregator has counted unacked readings from a log, and that log is lost before its sealing. That takes an outage of over ten minutes and the loss of a disk within seconds of its end.
- After a restore with a gateway removed or emptied unheard, the undone time and the 10 minutes before it are `stale`, and need `--allow-missing`, until 18 to 28 minutes after the restore.
- The loss is never withdrawn, since no log is known whose return would prove it whole.
- A `final` mark can be taken back, if an aggregator with an empty disk has counted alone and the other returns with more. A false `final` is the greater harm.

## What stays impossible

If the aggregators have saved no count of a feeder from after the snapshot, nothing is left that knows. That is so if their disks go back too, or if the snapshot is from the last 12 s before a crash.
Such a snapshot also withdraws a loss that was named for its disk, if it is newer than the backup. See [the proof](unwitnessed-setback.md).

## The flag `late`

A window has it if a late file overlaps it and has its feeder. The catalogue knows files, not readings, so the flag covers the file's period. Between aggregators it travels as an extra entry among the rare fields,
which 0.5.1 overwrites with the window's own entry. That release then also shows `median_partial` for the window, which errs on the safe side.

A total that a gateway publishes for closed time is now dropped. Otherwise a late reading would pass for a shortfall.
