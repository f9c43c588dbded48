# Outside tests of the fixes after 0.6.0

Three more models each read a third of the changes, and tried to break them for about 25 minutes, on one or two crowded cores. They found 13 bugs. **Nine were regressions,** which the fixes' own tests and CI had all passed.

| Part | Regressions | Older bugs |
|---|---|---|
| Restores and upgrades | [restore-in-roll-drops-saved-roster](bugs/restore-in-roll-drops-saved-roster.md), [reboot-wedges-upgrade](bugs/reboot-wedges-upgrade.md), [restore-after-rebuild-calls-roster-lost](bugs/restore-after-rebuild-calls-roster-lost.md), [quick-restore-marks-whole-roster-lost](bugs/quick-restore-marks-whole-roster-lost.md) | |
| Answers and exports | [forced-move-blocks-hour](bugs/forced-move-blocks-hour.md), [upgrade-moves-lossy-medians](bugs/upgrade-moves-lossy-medians.md) | [follower-doubles-forced-move](bugs/follower-doubles-forced-move.md), [energy-doubles-forced-move](bugs/energy-doubles-forced-move.md) |
| The agent | [passed-cloud-doubles-dispatch](bugs/passed-cloud-doubles-dispatch.md), [rising-schedule-ends-relief](bugs/rising-schedule-ends-relief.md), [lowered-schedule-lifts-limit](bugs/lowered-schedule-lifts-limit.md) | [restarted-agent-claims-nothing](bugs/restarted-agent-claims-nothing.md), [cloud-ends-dispatch](bugs/cloud-ends-dispatch.md) |

All nine regressions are fixed, two of them by undoing a part of the change. Two of the older bugs are open. Mending them showed [a tenth regression](bugs/export-fails-beside-old-aggregators.md), which is fixed too.
Three Rust tests changed with those fixes, and no second reader has checked them: `a_meter_whose_first_reading_is_missing…`, `solar_power_is_not_capped…` and `a_limit_stays_while_the_schedule_rises`.

## What held, in one run each

- A roll from 0.6.0 with up to 36 devices left no window stale or short, no device uncommanded and no acked reading missing.
- 150 s of kills, pauses, cuts and wipes, once with both releases mixed: about 8,900 unmarked windows had every acked reading.
- A follower took over the cursors of 0.6.0, through 4 power cuts and over 20 kills, with no row missing.
- A live stream that hopped between aggregators with `Last-Event-ID` lacked no revision through 14 faults.

**Nobody played** the changes to the estimator, the steering, relays, the concentrator, orders or the station, nor gateways under load, drains or rehearsals. The fixes of these regressions have had no tester.

## Leads

| Of | Lead |
|---|---|
| Answers | An aggregator that is 110 ms away each way showed 15 of 100 current windows as `stale`, where 0.6.0 showed none. The whole round trip now counts as a word's age |
| Answers | 2 s after both holders of a feeder died, the new owner once called a device `silent` that it had just acked |
| Answers | By reading: a gateway never lowers an aggregator's told clock, so after a frozen VM late words may pass for fresh |
| Restores | After a rebuild and then a restore, `status` says for over 20 s that any site's loss would cost `history`. So does 0.6.0 |
| Restores | By reading: a gateway obeys the mount note of 0.5 for ever, even if its data left that mount under 0.6.0 |
| Restores | By reading: an upgraded gateway that starts late, in a restore amid the upgrade from 0.5.1, serves nothing if its roster is newer. A restore within seconds of enrolling 4,000 devices may wrongly mark the roster as lost |
| Keys | By reading: a folder of 0.6.0 has no seed, so its first rotation of `tokens` or `links` follows from the old key alone. A node's old folder in `nodes/` can make `init` call `admin/` old |
| Gateways | By reading: one huge enrolment whose saving takes 5 s could mark every gateway as broken |
| Control | With 2,400 feeders, controllers took 18 to 23% of a core, against 12% with 0.6.0, in one crowded run each |
| Control | By reading: a holder whose contact with the coordinators flickers may let its lease run out, where it could hand over |
| Power | `exchanged-running-devices-cut-dispatch` took 1.2 to 2.1 s against its bound of 2, where 0.6.0 took 0.9 to 1.7 |
| Power | By reading: relief among appliances far inside their setpoints does nothing until the order reaches their power, and may then overshoot |
| The agent | By reading: any reconnection of a charger clears its limit and forgets its baseline. A passing dip may hold a car down, as a cloud did solar power. A car with 2 A of reactive current and little power goes silent |
