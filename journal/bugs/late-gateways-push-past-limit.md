# late-gateways-push-past-limit

**Fixed. Found by** a tester who recorded what clients saw.

**Shows:** after a power cut, the gateways return 5 s after the other servers. Just as they ack, the frequency goes from 49.84 to 50.11 Hz. A push took the feeder to between 108 and 140% for about 0.3 s.

**Cause:** the first load has readings without reports. The controller started from their power under the earlier order, though the census had the true baselines.

**Fix:** in the [join](../join-by-seat.md), a load is not whole until the gateway has the hellos. For heard seats without a current report, it then states their hellos' baselines less their power, as `unsure_delivered_w`. A push leaves room for that. The peak was 97% in 4 cuts of 4.

**Test:** the case of this name. It is a race, and 0.5.1 failed it at the first cut, at 140%.
