# Readings that were acked before a late mount stay under it

**Found by** a tester of the fix for [a late mount](late-mount-overwrites-log.md).

**How it showed.** Both gateways of a feeder started without their disks, and acked readings. The disks were mounted, and both were restarted together. 721 of 1,634 acked readings were then in no page. The loss was named.

**Cause.** Those readings are in the folders that the mounts hide. A gateway [stays with such a folder](../folders-prove-what-they-are.md) while it runs, but the next process can't reach it.
Restarts one at a time keep them, since each gateway fetches them from the other.

**Considered.** Holding `status --wait` while a gateway is displaced would stall `deploy/machines roll`, which is the safe remedy, and would not help in a power cut.

**Fix.** The displaced process is the only one that can reach both folders. Once its own disk is mounted, it unites the hidden log with that disk's and copies its sealed files, while it goes on serving (`gateway/src/disk/late.rs`).
Then it stops, brings the rest, and starts again. An orderly stop does the same. Empty files in the log name the runs that it has taken over, and they count only while the log is whole up to that point.

**Wrong guess.** That the coordinators would need a rule for a log with two pasts. They only ask whether a log's runs include a place, so it is enough to report both logs' runs.

**Cost.** A restart that nobody has asked for. If both gateways of a feeder make it at once, acks pause for a few seconds.

**Left,** and fixed since: gateways that [stop before the mount](stop-before-mount-hides-readings.md).

**Tests.** The case `displaced-pair-hides-readings`, and `a_log_that_takes_another_over…` and the one after it in `store/tests/lineage.rs`.

**Since 0.6,** [committed folders](../committed-folders.md) have replaced this fix, and [its tests have changed](../changed-tests/0.6-folders.md).
