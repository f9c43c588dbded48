# changing-device-goes-offline

**Fixed. Found by** a tester who recorded what clients saw. No server fails.

**Shows:** relief holds 30 batteries at their feeder's limit. The baselines of eight rise by a tenth and fall back, and a second later the eight go offline. The feeder stayed at 124% for ten minutes, in 4 runs of 4.

**Cause:** a device reports a change at most every 5 s, and meanwhile its readings name no report. The gateway then took a silent device's last power, which was under relief, for its demand.

**Fix:** in the [join](../join-by-seat.md), a power under orders is the last resort. Such a seat counts with its hello's baseline, or else with its last report's. The feeder is at 96%.

**Left:** a device that changes its baseline and goes offline before it has told anyone counts with the old baseline. Nothing has stated the new one.

**Tests:** the case of this name, which 0.5.1 fails at 124%, and `a_device_that_goes_offline_between_two_reports_…` in the gateway.
