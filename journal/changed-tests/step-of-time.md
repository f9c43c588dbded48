# Marks when cluster time steps forward

Both judges allow `stale` for 3 s after a server's fault. For a while, they also allowed it for 3 s after cluster time had [stepped forward](../bugs/marks-follow-unwitnessed-blackout.md) with the devices' return from a blackout.

A second reader didn't agree. The judges checked the promise as 0.5.0 words it, and the drill's marks began before the two that were shown to be true. So both judges and the promise are as they were, and the bug is open.

`quick-minority-moves-median` now also demands its mark in `status`, the metrics and the report.
