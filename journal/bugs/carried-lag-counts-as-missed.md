# carried-lag-counts-as-missed

**Fixed. Found by** a tester of the clients and connectors. A regression from [carried readings](../carried-readings.md).

**Shown.** Four batteries follow FCR-N at once, behind meters of 2 s. The frequency swings by 45 mHz, with a period of 31 s. The schedule is marked as missed in 185 of 340 samples, while the true power is over 5% off in one.

**Promise.** `docs/operate/products.md`: `SCHEDULE MISSED` means that delivery was off. If too little is measured to tell, it is `UNCONFIRMED`.

**Cause.** A carried reading counts in `delivered_w` and `headroom_coverage` as if it were measured in its window. So `products_verdict` holds power that is up to 2 s old against what is asked now.

**Fix.** The verdict's range allows for what slow meters' devices gave under any order of the last 2.6 s. A steady order is still confirmed, and a swinging one is `UNCONFIRMED` unless it is off by more.

**Not taken.** Leaving carried readings out of the megawatts once the order has changed. Late values still add up to the right energy, and missing ones don't.

**Test.** The case of this name, which is wrong on the build before.
