# carried-lag-counts-as-missed

**Found by** a tester of the clients and connectors. A regression from [carried readings](../carried-readings.md).

**Shown.** Four batteries follow FCR-N at once, behind meters of 2 s. The frequency swings by 45 mHz, with a period of 31 s. The schedule is marked as missed in 185 of 340 samples, while the true power is over 5% off in one.

**Promise.** `docs/operate/products.md`: `SCHEDULE MISSED` means that delivery was off. If too little is measured to tell, it is `UNCONFIRMED`.

**Cause.** A carried reading counts in `delivered_w` and `headroom_coverage` as if it were measured in its window. So `products_verdict` holds power that is up to 2 s old against what is asked now.

**Test.** The case of this name.
