# refused-gateway-serves-export

**Fixed. Found by** the [outside checks of 0.6](../checks-of-0.6-saved.md), when the case `late-gateway-has-other-roster` failed beside another change.

**Showed:** a gateway turns up after a restore with a roster that the cluster lacks, and `status` says that it serves nothing. Yet `export readings --allow-missing` gave all 25 readings of device 100 to device 200,
which had got the seat. The export did warn that they might be another device's.

**Cause:** the gateway withheld its blocks only from other gateways, and relied on aggregators not to choose it. But an export that lacks published readings asks every gateway that runs.
The case met that only if an aggregator had saved the windows before the crash, which takes 2 to 12 s.

**Fix:** a gateway gives empty pages until it knows that its roster fits. Its disk is unchecked for as long, so no answer passes for whole on its word.
An error instead would fail the export of all the rest, for as long as that gateway runs.

**Test:** `late-gateway-has-other-roster`, which now waits until the windows are saved.
