# real-day-judged-on-one-copy

**Open. Found by** `site-real-day` on [separate machines](../real-day-on-machines.md#why-each-failed), seed 17408, once. It has no test, and no fix was tried.

**Showed:** after a gateway had lost its disk, the judge found 82.5 million old readings on only one running gateway, and called the run not safe. None was missing.

**Likely cause:** the judge's. `locate_blocks_after` leaves out sealed blocks that are newer than the log's trim mark, and so misses a repair's copy on a gateway that has not trimmed that far.
The record has two sealed files of that time and size, each kept on two gateways. The disks were gone before anyone had decoded them, so a real lack of copies is not ruled out.

**To try:** play a small aged drill in which a sealed file is copied to a gateway that has not trimmed, keep the data, and decode both copies.
