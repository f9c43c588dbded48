# offline-in-failover-overloads-feeder

**Found by** a tester of the core, in 0.5.1. Its case passes on 0.5.0.

**Showed:** relief held 30 batteries at their feeder's limit. Eight went offline just as their gateway crashed, and fell back to their baselines.
The feeder stayed at 124% for the 20 s that were watched, though the others gave only a third of their headroom.

**Promise:** an overload ends, or has the full order, within 2 s.

**Cause:** an owner tells its copy only of seats that are silent already. The new owner reads the others from its log (`Latest::from_log` in `gateway/src/live/latest.rs`), and takes their power under relief for their demand.
A load keeps that for ten minutes. `Turnout::strangers_w` doesn't correct it by their claims, since the load now has these devices.
[gateway-move-forgets-offline-load](gateway-move-forgets-offline-load.md) names this error only for two gateways that both lose their memory.

**Wrong guess:** that devices which run on unheard would do the same. Their hellos tell their baselines.

**Fix:** an owner tells its copy each new report, along with the silent seats. The copy starts from those when it takes over, and returns them to an owner that has restarted. A reading from the log is paired with the seat's report.
Correcting the demand in the controller was the other option. The claims that it would need end with their tickets, and a controller that starts later would never have them.

**Cost:** about 12 bytes to the copy for each report, which is one in 100 readings, and 8 bytes of its memory for each seat.

**Test:** the case `offline-in-failover-overloads-feeder`, and `an_inherited_report_gives_a_logged_reading_its_baseline_and_an_idle_device_its_headroom`.

## Reports that were told only once

**Showed:** the case failed now and then on a machine that stalled, at 110% or 125% for all 10 s.

**Cause:** a copy was told only the reports that came from devices, each once. It lacked the others until their devices' next, up to 20 s later.

- A new copy was told nothing of what its owner had or had inherited. With several cases on one core, a traced build showed it: the feeder moved twice in 100 ms, and the last owner had all eight offline devices without a report.
- A copy with no readings yet counted as blank, and the sweep of each second dropped its reports. They came before the first commit in 4 of 16 crowded runs.
  No sweep fell into that gap there. So it is only the likely cause of the first two failures, in which the feeder moved once.

**Fix:** an owner tells all reports again when it has a new copy, when its copy has started again, and when it inherits any. One that hands over before it has done so tells its successor. A feeder with reports is not blank.

**Cost:** 12 bytes for each seat with each move, for about 50,000 seats a second at most. It was not timed.

**Left:** a copy lacks the reports of its owner's last second, those in a message that the link lost, and those that wait for their turn at that rate.

**Test:** the three in `gateway/src/gateway/heritage.rs`. Each failed without the fix.
