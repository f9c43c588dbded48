# Coordinators on slow disks never finished an election

Fixed. `orders_commit_on_disks_that_have_all_but_failed` timed out twice under load. If every coordinator's fsync took 1.5 s or more, the first election never ended, and no order committed until the disks were quick again.
A stall of the machine of under a second starts an election.

## Cause

An election saves the candidate's vote, a voter's, and then the winner's. Each save can wait for a write that is under way. A coordinator campaigned again after 2 s, so each ballot was outdated before its votes were saved.

**Wrong guess:** that [asking one question at a time](slow-coordinators-never-start.md) had brought it. Those questions play no part in an election.

## Options

Seconds from a stall of 0.8 s until all three coordinators have applied an order, in paused time, three runs each:

| A ballot is left alone for | Fsync of 0.7 s | 1.5 s | 2.5 s | 3.5 s |
|---|---|---|---|---|
| 2 s, as before | 10 to 26 | Over 120 | Over 120 | Over 120 |
| 2 s, doubled with each ballot | 10 to 12 | 31 | 66 to 73 | 67 to over 120 |
| 2 s, tripled | 10 to 12 | 25 to 49 | 48 to 66 | 54 to 118 |
| 20 s | 10 | 19 | 28 to 31 | 39 to 41 |
| **2 s and four times the saving of its own vote, up to 20 s** | 10 | 18 to 19 | 28 to 31 | 39 to 41 |

A fixed 20 s would also delay a failover on quick disks, whenever a candidate dies. The chosen rule changes those by milliseconds. With fsyncs of 4.9 s it takes 56 to 58 s.

Not tried: one coordinator on a quick disk beside two very slow ones. That one still campaigns every 2 s.

**Test:** `a_leader_is_elected_on_slow_disks_after_a_stall`.
