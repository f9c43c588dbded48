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

**Left:** a copy that is under 20 s old lacks some reports.

**Test:** the case `offline-in-failover-overloads-feeder`, and `an_inherited_report_gives_a_logged_reading_its_baseline_and_an_idle_device_its_headroom`.
