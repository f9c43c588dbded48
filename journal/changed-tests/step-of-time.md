# Marks when cluster time steps forward

Both judges allow `stale` for 3 s after its cause. They took a blackout to end when the servers are back. If no device is in reach then, [cluster time is behind](../bugs/marks-follow-unwitnessed-blackout.md) until one is, and steps forward.

| Test | Was | Is | As strict? |
|---|---|---|---|
| `stale_ends` in `audit/check`, and the judge's needlessly stale answers | No fault of devices is a cause | The end of an `offline` of the whole fleet is one, if that covers the coordinators' return from a power cut of all | Looser for those 3 s, in which the marks are true. The time before the step is judged as before, and so is every other drill |

The judge's own test demands that a part of the fleet, an `offline` that begins later, and a mark before the step or over 3 s after it are not excused. The simulation's new test allows only 1.5 s.

`quick-minority-moves-median` now also demands its mark in `status`, the metrics and the report.
