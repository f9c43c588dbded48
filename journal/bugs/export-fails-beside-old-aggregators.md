# export-fails-beside-old-aggregators

**Fixed. Found by** the case `restore-in-roll-gives-seat-away`, which had no verdict. It was never released.

**Showed:** `export readings` failed with "no such path" while the aggregators ran 0.5.1. The upgrade puts the new binary on the operator's machine first.

**Cause:** the fix of [export-stays-with-unreached-gateway](export-stays-with-unreached-gateway.md) asks for `/v1/stock`, which that release lacks.

**Fix:** without a stock, the export asks the gateways that the placement names, as 0.6.0 does.

**Test:** that case, with a binary of 0.5.1.
