# An outside check of 0.6: power and answers

A tester who wrote none of the code played these on real processes, mostly on a crowded machine. Two builds were used: the first had the join, the steering and the rating, and the second also the fixes of the first three finds.

## Finds

| Find | Kind | State |
|---|---|---|
| [new-stream-hides-revisions](bugs/new-stream-hides-revisions.md) | Short windows, in silence | Fixed |
| [ungreeted-park-hides-overload](bugs/ungreeted-park-hides-overload.md) | A push to 145%, and no mark at 172% | Fixed, and played again |
| The stop failed behind a proxy that drops unknown headers. 0.5.1 got through | A regression | Fixed, and played again |
| [wait-passes-unheard-gateway](bugs/wait-passes-unheard-gateway.md) | `status --wait` passed wrongly | Fixed |
| [Relief overshot once](#relief-overshot-once) | A wrong order for 0.13 s | **Not reproduced, and not explained** |
| [Liars outlast a long stall](#liars-outlast-a-long-stall) | A false activation | The design's price |

### Relief overshot once

20 batteries of 4 kW would feed in 200% of their feeder's limit, and four of them got no commands. Both relays were killed for 1 s, and the frequency went from 50.2 to 49.8 Hz as they started.
The devices reverted. Commands came back at the right order, -258. Then, for 0.13 s, the feeder **drew 120%** of its limit, which takes an order of about -1000. After that it stood at -97%.
The devices were not starved then, but the machine's load was over 100, so the servers may have been.

62 more restarts of both relays did not repeat it. They had gaps of 0.8 to 2.5 s, devices that came back in two waves, and pauses of gateways, aggregators or controllers.
**A guess:** a late load still showed the devices without commands once the controller no longer excused that, so it sized relief for the few that it saw obey. Nothing says whether 0.5.1 can do the same.

### Liars outlast a long stall

Of 64 meters, 15 said 49.6 Hz while the others were mute, late or off. In 8 of 14 stalls a command asked for the full response, for about 0.1 s, as the first honest votes completed the quorum.
Those stalls lasted 5 to 8 s, or 1 s beside a restart of the controllers. A true step among survivors [looks the same](bugs/stall-leaves-liars-alone.md).

## `audit/outsider`

2,428,879 readings were acked, and none was lost or doubled. No checker objected to a price of the new design, and `no-push` held wherever it was tried.

| Plan, seed | Result |
|---|---|
| `limits` 96301, `newcomers` 96302, `orders` 96305, `moves` 96306, `blips` 96307 | Passed. The first two were too noisy to judge `on-time` |
| `handovers` 96304 | **Failed** `on-time`, with a p99 of 107 ms on a crowded machine. Its other 33 checks held. It was not played again |
| `dispatch` 96303 | **Void.** `orders` and `dispatch` broke, each while the devices ran 0.6 to 0.8 s late |
| `dispatch` 96308, in its place | Passed |

## Scenarios of the tester's own

The true load was sampled every 20 ms, and both aggregators' marks five times a second. Those on power looked for a load beyond both limit and demand, an overload of 2.5 s, an overload without a mark, a false mark, and a load outside its range.

| Scenario | Played | Result |
|---|---|---|
| Four limited feeders whose devices go off, offline, mute or deaf, or lose gateways or relays, amid 14 kinds of server fault | Seeds 1 to 3: 32 faults | The overshoot above. Every mark was right |
| The same, with all devices slow by 0.5 to 2 s | Seed 4: 8 faults | One overload of 2.8 s, at 109%, marked |
| The same, with gateways cut off from all relays | Seed 5: 6 faults | Held |
| A roll from 0.5.1: feeders at their limits, offline devices, and a rated park of 300 kW | 12 restarts, with a step in each | Held |
| Parks at, across and beyond their rating; offline through a power cut | Once for each build; once | The park's find. Then held |
| Clients of both releases, at four stages of a roll | Status, orders, stops, exports, reports | Held. Marks showed under the stop |
| Seven live streams, with backlogs, through deaths, cuts and pauses | Seeds 1 and 2: 8 faults | The stream's find. Then no revision went unnamed |
| Exports of those times | Seed 1 | All 14,807 acked readings, and `not_final` |
| `?preview=true` on all 23 orders | Three spellings each | None changed anything |
| Three operators confirm with `If-Unchanged`, amid 10 faults | 227 confirmations | 96 acted, and none past another order |
| The stop through proxies that hang, reset, hold, answer or drop headers | 18 set-ups | The proxy's find. Held copies undid nothing |
| `status --wait` and `/healthz` under blocked ports, cuts and a pause | 10 faults | The gateway's find |
| 10 of 64 meters are left, and controllers and relays lose their disks | Twice | No commands, and `status` said why. `quorum` brought them back |

Three samples beyond a limit came just as the tester switched devices on, which is a new demand and no order.

## Seen, and left

- In a roll, a feeder with a device off is `at_risk` without figures for much of the time until its gateway is upgraded. So `FeederAtRisk` can fire.
- `status --wait` passes while the gateways reach no relay, although no load is then whole.
- `largest-device` and `quorum` have no preview. They refuse the parameter.

## Not tried

The console and its sign-out, the station, TLS, slow meters with carried readings, concentrators, resting voters, the ten minutes after which a silent device is forgotten, every caveat but `not_final`, Parquet, and anything at scale.
