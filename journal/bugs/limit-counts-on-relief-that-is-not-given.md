# limit-counts-on-relief-that-is-not-given

**Found by** a review of the fixes, as four leads. The model showed them all.

| Showed | Cause | Fix |
|---|---|---|
| With 39 of 40 devices deaf, their return took the load to -470%, and it needed 20 s to recover | One device that obeyed stood for all | A load counts the devices that hold a command, and only those are taken to give relief |
| Headroom that returned under the full order swung a feeder between -470% and 710% | Until the next report, the relief passed for a fall of the demand, and the end of the overload for a dead time | A load far below what the known headroom explains raises that headroom for 6 s |
| After headroom had returned, a feeder stayed at 50 to 86% of its limit for 20 s | The report of it raised the demand by the relief that the load had already shown | Such a report leaves the demand as it is |
| With a dead time of 2 s, a step from one limit to the other swung to 196% | Dead times are tried 314 ms apart, and the longest that fitted was taken for the bound | The next one is |
| A feeder that all devices had left showed as `LIMITED`, and its headroom counted twice for 10 s | Its default limit is 0, and no report replaced its last | It has no bounds, and that report ends after 1.2 s |

**Tests:** `tests/steering/mishaps.rs`, `and_pass_no_limit_when_the_frequency_takes_them_from_one_to_the_other`, `a_feeder_that_all_devices_have_left_is_not_limited`.

**Cost:** each load has three more numbers.

**Left,** and since fixed: [returning-headroom-passes-limit](returning-headroom-passes-limit.md).
