# up-hangs-on-copied-folder

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** on a copy of its folder, `up` only repeated "waiting for an aggregator to answer".

**Cause:** the gateways and aggregators waited for `use-this-disk`. Only an aggregator that serves tells why nodes wait, and none did.

**Fix:** while no aggregator answers, `up` prints what the nodes' logs give as the reason.

**Tests:** the case of this name.
