# retries-go-in-circles

**Fixed with new firmware. Found by** `audit/scenarios/crawl.toml`, in which one of two gateways has a disk that takes 5 s.

**Showed:** 30 s after the sampling had ended, 16 of 18,009 readings had no ack. The gateways had taken 38,000 duplicates.

**Cause:** without acks, a device that doesn't sample sends one reading in each window: the oldest that it has not sent for 1.2 s. So it sent its six oldest in a circle. A lost one behind them
first left after their acks, and its own took another 18 s.

**Fix:** while no ack comes, all readings take turns.

**Tests:** `crawl` acked every reading in three runs. `a_device_that_has_stopped_sampling_comes_to_its_lost_reading_without_an_ack` was written after the fix.
