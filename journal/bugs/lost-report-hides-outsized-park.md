# lost-report-hides-outsized-park

**Found by** a tester of the fixes. It remains of [lowered-limit-hides-large-device](lowered-limit-hides-large-device.md).

**Shows:** a park on a feeder of 140 kW goes from nothing to 300 kW, and its headroom report is lost. Its readings and hellos arrive. The feeder is over for 14 s, at up to 300 kW. With 0.5.0 it was 4 s.

**Promise:** by `docs/internals/control.md`, a sudden overload lasts only until relief arrives. Reports are not acked, so losing one is an ordinary fault.

**Cause:** `Latest::believed` counts a power beyond `most_w` as 0, unless the gateway's report has that baseline. The next report can take 20 s. The census has the park as outsized, but a fresh load comes before it.

**Fix:** a load that lacks an outsized device's report no longer stands for its feeder, so the census' demand counts.

[The wait for its hello](outsized-park-waits-for-its-hello.md) was mended later.

**Tests:** the case `lost-report-hides-outsized-park`, and `a_load_without_an_outsized_devices_report_does_not_stand_for_its_feeder`, which was seen to fail without the fix.
