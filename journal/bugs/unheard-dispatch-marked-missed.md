# unheard-dispatch-marked-missed

Found by a tester of orders and the record of clients, in 0.5.0.

**Wrong answer.** 100 batteries give a dispatch of 100 kW. The readings of 30 stop reaching the gateways. They truly give 99.6 to 100.2 kW, coverage is 0.7, and `dispatch_missed` is true.

Promise: power.md, "If under 90% of the devices are heard and no miss is seen, `status` calls the dispatch `UNCONFIRMED`".

Cause: `aggregator/src/live/response.rs`, `strays`, holds the whole dispatch against what the heard devices deliver. It allows for slow meters, but not for unheard devices.

**Test:** `audit/cases/answers/unheard_dispatch_marked_missed.py`.

**Fix:** [One verdict](../delivery.md), in which the unheard may have given their whole order.
