# crowded-orders-starve

Found by playing the first script of [erased-flash-uses-up-stamps](erased-flash-uses-up-stamps.md), on four cores of its own.

**Showed:** of 6,000 armings of one region, 32 at a time, over 100 got 503 "no majority of coordinators answered", with every node up.

**Cause:** an order is void if another on its subject has acted since its aggregator last looked. The aggregator then asks again, while the sender waits. So each success
voided the other 31, which all raced anew, and the unlucky ones lost until their time was over.

**Fix:** once an order has been voided, it queues behind that aggregator's others on its subject (`http/turns.rs`). Stops and disarmings don't queue.
Its date is judged as before, so waiting can't put it after a later one.

**Wrong turns.** The case was first changed to repeat an arming that got 503, which hid this. That is undone. A later try with 1,728 setpoints and dispatches found no 503, since their dates refuse most of them at once.
One queue for all subjects would be simpler, but streams of many regions would then wait for each other across the sites.

**Test:** the case `erased-flash-uses-up-stamps`, which needs 5,900 successes without a retry. **Cost:** none for an order that meets no other.
