# slow-disks-stop-orders

**Fixed. Found by** the case of [old-roster-acks](old-roster-acks.md), in which every coordinator's fsync takes 2.5 s. It came with [leaders that give way](../stops.md), and was first put down to starved cores.

**Showed:** `enrol` had not ended after 90 s, where 0.4 took 38. The leader had given way, and nobody was elected on those disks.

**Cause:** a call to a follower gave up after 3 s, but can wait for two writes: the one under way, and its own. Its repeat brought newer entries, and waited for two writes again. So under steady orders nothing
committed, although every disk worked. 0.4 had the same timeout, and got through whenever the orders paused.

**Fix:** the call waits as long as the leader does for a commit, which is two writes of a disk that has not failed. One constant stands for both. The enrolment takes 28 and 40 s in two runs.

**Wrong guess:** a first test gave two orders in turn on slower disks, and passed without the fix, since a repeat without new entries needs no write.

**Test:** `orders_commit_on_disks_that_have_all_but_failed`.
