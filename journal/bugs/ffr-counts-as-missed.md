# ffr-counts-as-missed

Found by a tester of the products, in 0.5.0.

**Wrong answer.** A fifth of the fleet are heat pumps. 60 kW of FFR fire, and the devices give 61 to 71 kW from the first second on.
The schedule is marked as missed for 25 s of the hold. 3 of 3 runs.

Breaks products.md: FFR "is sized for the quick batteries and inverters alone", and `SCHEDULE MISSED` means that delivery was off.

Cause: `RegionView::strays` (`aggregator/src/live/response.rs`) holds delivery against the enlarged order (`ffr_order_w`), not against what was sold.

**Test:** `audit/cases/answers/ffr_counts_as_missed.py`.

**Fix:** [One verdict](../delivery.md). `asked_w` is what was sold, and anything from that up to the enlarged order is met.
