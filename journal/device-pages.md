# One device's readings

**Problem.** A block holds a whole feeder. For a device's page, the aggregator fetched its feeder's blocks and decoded every seat, so it did 1,700 times the work that was asked. The aim is a day in a second.

Two sealed hours of one device among 1,700, through the API as JSON, from a warm page cache. A drill with `history` ran on four idle cores, three times for each build in turn, with three queries each.

| | Pages | Seconds | Median |
|---|---|---|---|
| 0.4.0 | 13 | 0.57 to 0.88 | 0.66 |
| Now | 3 | 0.11 to 0.25 | 0.18 |

Three changes gave that, and were not timed apart.

- A large packed block states the length of each run of 64 seats, so a reader decodes one run of 27. That takes 0.07% more room.
- The gateway picks the seat out, and sends a block of 50 readings in place of 85,000.
- A page covers an hour instead of ten minutes.

**A day would take about 2 s, so the aim is missed,** and more from a cold disk: the gateway still reads and checksums the feeder's 1.3 GB. A checksum for each run would let it read a twentieth of that. Files in the archive gain only the skipping.

An index by device was not built. It would store every reading a second time, for a query that is rare.
