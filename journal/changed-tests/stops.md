# Changed tests: stops and last copies

Each was compared with its form at 1d9787c by a reader who had not changed it.

| Test | What changed, and why | Verdict |
|---|---|---|
| `api/precedence.rs`, `api/crowds.rs` | Raw resumes and armings send `If-Match`, since they get 428 without. The paused aggregator's request names a version from before the second stop | As strict. The same statuses are demanded. Dating a bare request by its arrival is no longer promised, and a new test demands the 428 |
| `orders/linearizable.rs` | The client that gives up sends `If-Match` too | As strict for resumes. A bare one would be refused before it could show anything. That client no longer tests the closed connection by itself, since its version voids it as well |
| `sealing_waits_for_a_full_gateway_that_is_alone_in_its_site_but_not_for_ever` | Deleted. It demanded that a site's only copy is trimmed after 10 minutes | Rightly no longer promised. Its successor in `full_disks.rs` demands no trim for 30 minutes, where it demanded 9, and the same trim within 3 minutes of the repair |
| `a_gateway_that_trimming_would_give_no_room_…` | Merged into that successor, and played under a quota too | Stricter |
| `a_damaged_file_that_the_backup_lacks_is_a_loss_until_…` | The scripted file has no sound block, or it would now be salvaged | As strict. The assertions are the same |
| `known_restore_salvages_no_unlisted_file` | No longer ignored, and has two files | Stricter. It also demands two copies of each salvaged file |
| `console.test.js` | The setpoint's alarm must have a value and an end | Stricter |
| `audit/cases/known.py` | Four cases of stops must be right | Stricter |

The reader changed three more, which nobody else has checked:

| Test | What changed, and why |
|---|---|
| `a_leader_gives_way_only_while_nothing_of_its_log_gets_further` | Its steps are 4 s in place of 1, since the limit is [10 s in place of 3](../stops.md#a-leader-that-gives-way). The test is newer than 1d9787c, where a leader never gave way |
| `a_disk_that_may_have_been_back_unseen_starts_the_cluster_stopped` | It asks after the wait of 10 s. The assertions are the same |
| `a_disk_that_stopped_early_counts_only_if_the_others_saw_it_go` | Its witness has watched, as any did at 1d9787c, so that the start goes on at once and without a stop |
