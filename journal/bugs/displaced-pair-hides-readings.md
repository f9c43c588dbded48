# Readings that were acked before a late mount stay under it

**Open.**

**Found by** a tester of the fix for [a late mount](late-mount-overwrites-log.md).

**How it showed.** Both gateways of a feeder started without their disks, and acked readings. The disks were mounted, and both were restarted together. 721 of 1,634 acked readings were then in no page. The loss was named.

**Cause.** Those readings are in the folders that the mounts hide. A gateway [stays with such a folder](../folders-prove-what-they-are.md) while it runs, but the next process can't reach it.
Restarts one at a time keep them, since each gateway fetches them from the other.

**Considered.** Holding `status --wait` while a gateway is displaced would stall `deploy/machines roll`, which is the safe remedy, and would not help in a power cut.

**Left to try.** A displaced gateway still has both folders open to it, so it could unite the hidden log with its disk's, and then start again. The coordinators would have to accept one log as the heir of two.

**Test.** The case `displaced-pair-hides-readings`.
