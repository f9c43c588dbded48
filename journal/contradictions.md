# Where the documents disagreed

A reader who had not written them found 29 places where the documents of 0.5.0 contradicted each other or the code, and 16 where they promised less than the job asks.
The rule for both: where the product breaks the stronger statement, that statement stays and the breach is a bug. A statement is weakened only with a proof.

## Contradictions

| About | Settled |
|---|---|
| Whether `final` can change | It can't. [Fixed](bugs/final-window-changes-after-withdrawn-loss.md) |
| What an unmarked window has | Every acked reading. [Fixed](bugs/acked-reading-not-in-window.md), [but for handovers](bugs/handover-leaves-window-short.md). The audit's 2 s are slack of that check |
| A gateway's safe load | 70%. The breach is [worst-day-collapses](bugs/worst-day-collapses.md) |
| Relay cores for direct devices | Two for 10,000 is measured. `config check` gives the model's lower bound, and the manual says so |
| Restarting relays | They need no pause. [Fixed](bugs/relay-dies-after-restart.md) |
| A relay's death | It interrupts nothing. The other breach was [tiny-region-loses-control](bugs/tiny-region-loses-control.md) |
| How many meters may lie | A quarter, or 45% far off. "Any minority" [can't be had](bugs/minority-moves-region.md) |
| The loss of a site | It is covered. The breach is [site-loss-late](bugs/site-loss-late.md), and was also [full-relay-links](bugs/full-relay-links.md) |
| The loop at 4 million | The README has both figures |
| The worst step without a site | Only `docs/scale.md` states it |
| A direct device's cost | About 21 times in calm, and 43 in a step |
| Old readings and a new gateway | It gets its share |
| Whether every pushing device is counted | The invariant stays. A moved device whose welcome is lost is [a lead](leads.md) |
| How long an overload lasts | 2 s. The breach is [overload-ends-late-rarely](bugs/overload-ends-late-rarely.md). A device's wait is at most 2.1 s |
| A device's own check | At its next sample. The judges add 100 ms of slack |
| What a busy gateway does first | The table in `docs/internals/overload.md`: neither live readings nor a new copy ever wait |
| How soon a window is `final` | 18 to 28 minutes. Only a fault has readings sealed sooner |
| When a window settles | 700 ms after its end, which is 900 after its start. The audit allows 1 s |
| Whether CI tests the known issues | The README says of each line if it has no test |
| Whether the archive is scrubbed | It is |
| The age of a region's energy | Up to 40 s, a third of the longest ticket |
| Whether the agent needs UDP | A tunnel does too |
| Orders without an aggregator | Only the stop, with `--dir` |
| The API's limits | The table has those of schedules and the audit log |
| How long a retry acts once | For 4,096 requests. A dated one is refused after that, so it never acts twice. No finite memory can tell every undated retry from a new order |
| Bad lines | All are counted, and 1,000 or 100 named |
| What `audit` shows | The last 100,000 orders |
| What `setpoint` suspends | The droop, the dispatch and the products |
| When the old API authority ends | At the second step, or after a day |

## Less than the job asks

| About | Settled |
|---|---|
| 4 million devices; the three failures at that size; doing without concentrators | Three matters of speed. The README's limits say what has passed |
| The 100 ms start after a takeover | The promise itself has that gap. Drills give the raw figure too |
| They end at half of the change | Open: no drill times the whole change |
| Small regions and slow meters | [slow-meters-late](bugs/slow-meters-late.md) has the proof for slow meters. Under 100 meters, too few votes come in time |
| Faults of relays and sites; storms of reconnects | Two points, and bugs: see above |
| Devices behind the agent | An appliance that measures once a second has nothing new to report in between, so its last values are [carried](carried-readings.md) |
| The fence's assumptions | No lease is safe without a bound on clocks, and Modbus carries no deadline |
| One controller after a restore | [Fixed](bugs/old-cluster-commands-after-restore.md) wherever a message can pass |
| The safe default after 2 s | That is the device's lease. An appliance's timer only backs up a dead agent |
| Counted once | Two readings for one slot are of two devices, and [both are kept](keep-both.md). A `late` one can't count, since `final` never changes |
| Never shown as complete | [stand-in-shows-short-window](bugs/stand-in-shows-short-window.md) is a bug. Two lying disks [can't be told](bugs/torn-tail-unnoticed.md) |
| Telemetry is delayed for at most 10 minutes | Without a bound, no window could become `final` |
| Two gateways stop acking when one fails | An ack needs two copies |
