# Verdict on the rig and the tests that changed after the first speed work

A second reader, who wrote none of the product's code, read these. It follows [the first verdict](0.6-speed-verdict.md), which ends at f48db115.

| Change | Verdict |
|---|---|
| "Play on after a backlog's last ack, and then demand exact totals" | Accepted. Every reading must be acked by the old deadline, and no wrong total is excused any more. The 500 ms apply to every seed, not only to overloads: a seed whose last ack comes in its last 500 ms now has up to 1 s for its totals and copies, where it had what was left |
| "Revert dropping what has waited and the 32 sockets" | Accepted. The two deleted tests tested only the deleted functions. `ROUND_S` goes back to 16 s with the number of sockets |
| "Wait for patient devices' complaints before a restarted relay counts" | Accepted. The product waits longer, and the case that found the bug is unchanged. The unit test goes by the constant, so only that case ties the wait to the firmware's pace |
| The outside check's plan `backlogs` | **Weaker than it said.** It silenced "most devices of a large feeder", but took only the spare ones, an eighth. So a backlog had about 600 readings. Now all of the feeder's devices go unacked, which makes it about 5,000. The reader made that change, and nobody else has read it |
| The scenarios `backlog-amid-cuts` and `backlog-amid-deaths` | Accepted. They are new, and lower no limit |
