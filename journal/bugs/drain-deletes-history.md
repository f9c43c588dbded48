# drain-deletes-history

**Fixed. Found by** an outside test of 0.6.0. It is what [replacing-a-gateway-deletes-history](replacing-a-gateway-deletes-history.md) had left.

**Showed:** with `readings_bytes` and no archive, an unforced `node remove` of one gateway of three deleted a quarter of the stored readings, without a word.

**Cause:** the drain copied the gateway's files to the others. That took them over the limit, and retention did its job.

**Fix:** before an unforced drain is logged, the coordinator shares the copies out as the repair would. If a gateway would pass the limit, the drain is refused with the figures and the remedies. It is no rule of the log, so no format changes.

| Option | Why not |
|---|---|
| Let the gateways exceed the limit | The limit stands for a disk, and a full disk stops acks |
| Let the drain wait for room | Without a new gateway it never ends, and says so only later |

**Cost:** where the limit already decides how far back the readings reach, every drain needs a successor or `--force`.

**Test:** the case. Its control shows that a drain with room goes through.
