# feeder-under-its-limit-is-curtailed

**Found by** a tester of devices and clients.

**Showed:** a feeder at a steady 80% of its limit was curtailed for good, because one of its 25 homes charged a car. A limited feeder of 1,500 chargers was held at 89 to 95% of its limit, and not at 97%.

**Cause:** gateways summed readings by arrival, so a device near the edge of a load counted twice or not at all. A rise of the demand counts at once and a fall slowly, so the peaks of that noise became the demand.

**Fix:** loads are summed by sample time, in half windows. Each is the latest pair of halves that has 99% of the most readings of any recent pair, so slow links make it older and no smaller.

The seeded model then showed a rest of [limit-takes-stale-loads](limit-takes-stale-loads.md). Just after a feeder's lags were learned anew, a load of any age was taken, and relief stopped for a moment. The newest load's time is now kept through that.

**Tests:** `every_device_counts_once_however_its_link_jitters`, `slow_links_make_a_load_older_and_no_smaller`, and seed 1 of `a_feeder_that_can_be_held_is_held_without_oscillating`.

**Cost:** a load reaches the controllers about 40 ms later. To make up for that, a lasting overload's excess doubles from 400 ms on, where it was 500. Gateways divide each reading's time by 100, which was not measured.
