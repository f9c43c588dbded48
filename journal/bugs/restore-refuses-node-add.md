# restore-refuses-node-add

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** since a backup, the only aggregator had been replaced under a new number, and a gateway added. After the restore, `node add --dir` was refused with "give the order with --dir". So there was no API and no `resume`.

**Cause:** until the gateways have told which tokens were revoked, coordinators take only a token that has an errand, since that has just been made. The way past the aggregators made its token without one.

**Fix:** that token has an errand, which names no path of the API.

**Test:** the case.
