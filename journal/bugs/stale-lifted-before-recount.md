# stale-lifted-before-recount

**Showed:** the outside check, in 1 of 2 runs of its plan `late-holder`. When a holder returned after a long blackout, a window with 98 of 99 acked readings lost `stale` before it was counted again.

The cause, fix and test are those of [old-windows-short-after-long-cut](old-windows-short-after-long-cut.md).
