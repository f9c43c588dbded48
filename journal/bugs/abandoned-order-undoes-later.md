# abandoned-order-undoes-later

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** a dispatch of +30 kW waited at a cut-off aggregator, which missed the sender's close. It then replaced a later, confirmed -30 kW.

**Cause:** an order without a header was tried again with the newest map version for as long as its connection looked open.

**Fix:** it is dated once, by the kernel's record of its arrival, and judged like any other. Its refusal is saved under its key, since a retry would arrive later and pass. See [one date and one judge](../order-dates.md).

**Tests:** `no_order_acts_twice_or_after_a_later_one_or_after_its_refusal`, the seeded model in `machine/order_model.rs`, and `an_order_without_a_date_takes_its_place_when_it_reaches_a_paused_aggregator`.

**Cost:** of two such orders on one subject that overtake each other, the earlier gets 412 instead of 200. One `getsockopt` needs `unsafe`.
