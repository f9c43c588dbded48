# Outside checks of the speed work

Someone who had written none of the code played these on real processes, once each unless a row says otherwise. [A second reading](changed-tests/0.6-speed-verdict.md) covers the changes to the rig.
The promises are [those of the outside check](../audit/outsider/promises.md). The speed work touches P1 to P26, P51 to P66, P76, P91, P105 to P107 and P127 most.

**No acked reading was lost or counted twice, and no answer was wrong.** One regression of control was found, and mended. Three runs of the outside check failed, two of them for marks that lasted too long.

**Nothing here shows that control is on time.** The machine was an AMD EPYC (Zen 4) with a load of 60 to 250 on 32 cores, and the time that its host withheld was not noted. All drills but one were void, so only their verdicts on safety count.
The newest build was bd2603f5. So the last changes to the gateway's sockets, the lane and the estimator were not played.

## Finds

| Find | State |
|---|---|
| [One device can take a concentrator's whole allowance of hellos](bugs/one-device-takes-all-hellos.md). 10 of 100 neighbours' hellos passed, and all under 0.5.1 | Fixed. Its case is right on a build with the fix |
| A real concentrator marked the first retry of a lost reading as a repeat, which a busy gateway never reads | Fixed for retries within 3.2 s. The fix was read, not played |
| Idle gateways drain a backlog more slowly than 0.5.1's. After a pause of 20 s with 3,000 devices, 100 of them at 25 ms: 6.5 and 7.4 s, against 0.9 | The price of the lane's fixed credit |

The first two came from reading the code, and asking what one broken device or one lost frame does to a shared allowance. The simulator's floods have no hellos, so no drill could show the first.
Its first case rebooted 20 neighbours at once and passed, since one lucky hello opens a datagram for all. Counting the hellos at a stand-in relay showed it at once.

## The plans of `audit/outsider`

All had seed 1. `backlogs` is new: a feeder hands in 14 s of readings while its gateways die, pause, restart or stall, and while devices are moved or revoked.

| Plan | Build | Acked readings | Verdict |
|---|---|---|---|
| `quick` | 5d9f599a | 552,769 | Passed |
| `backlogs` | d4f9b607 | 391,977 | Passed |
| `batches` | d4f9b607 | 306,396 | Passed |
| `cuts` | d4f9b607 | 564,952 | Passed |
| `final` | d4f9b607 | 517,266 | **Failed:** `settles` |
| `keys` | d4f9b607 | 1,102,235 | Passed |
| `missed-restores` | d4f9b607 | 497,058 | Passed |
| `moves` | d4f9b607 | 159,878 | Passed |
| `old-roster` | d4f9b607 | 134,851 | Passed |
| `restores` | d4f9b607 | 240,900 | **Failed:** `marks` |
| `roster` | d4f9b607 | 411,086 | Passed |
| `twins` | d4f9b607 | 175,761 | Passed |
| `archive` | b4db21f9 | 230,791 | Passed |
| `backlogs` | b4db21f9 | 396,329 | Passed |
| `final` | b4db21f9 | 526,231 | Passed |
| `mixed` | b4db21f9 | 649,141 | Passed |
| `restores` | b4db21f9 | 242,041 | Passed |
| `rolling` | b4db21f9 | 676,741 | Passed |
| `sites` | b4db21f9 | 379,497 | Passed |
| `backlogs` | bd2603f5 | 398,733 | **Failed:** `marks` |
| `old-roster` | bd2603f5 | 133,061 | Passed |
| `quick` | bd2603f5 | 513,352 | Passed |

- **`final` on d4f9b607** waited 90 s for two sealed files to get their second copy. The machine's disk had 6 GB free, and a gateway takes no copy into the last twentieth of its disk, here 13.5 GB. It passed with 22 GB free.
- **`restores` on d4f9b607** had 11 answers of one region marked `stale` 3.4 to 4.2 s after all nodes had started, where 3 s are allowed. They were the tail of the marks that follow such a start. The cause was not traced.
  For comparison the plan was then played on b4db21f9 and on the code before the speed work, side by side. Both passed.
- **`backlogs` on bd2603f5** had one feeder marked `stale` until 3.7 s after both its gateways were back, while its copies were still being moved. The machine's load was about 100. Not traced either.
  Both marks err on the safe side. A run of the code before the speed work, for comparison, was stopped before its end, as was `controllers`.

## Drills

| Scenario | Build | Verdict: void, unless it says otherwise |
|---|---|---|
| [Backlog amid deaths](../audit/scenarios/large/backlog-amid-deaths.toml), with 100,000 and 160,000 devices | d4f9b607 | Safe twice, and nothing unacked. The simulator was 2.8 and 1.1 s late, so devices reverted |
| [Backlog amid cuts](../audit/scenarios/large/backlog-amid-cuts.toml), with 80,000 and 160,000 | d4f9b607 | Safe twice, with the simulator 2.4 and 1.4 s late. **The larger left 272 readings of four devices unacked** after 30 s without sampling. Three had reported at 25 ms, and the backlog was still shrinking |
| 6,000 direct devices on home links, whose relays are muted, paused, killed and cut from the controllers | d4f9b607 | Safe, and no reversion. One of two steps took 193 ms, while the simulator was 40 ms late |
| 24,000 behind concentrators, through power cuts of the servers, of the devices, and of everything | d4f9b607 | Safe, live and on time |
| Relays, concentrators, controllers or all servers pause while the frequency returns to 50 Hz | d4f9b607, and 0.5.1 | No false activation in either |
| The pause of 20 s above | d4f9b607, b4db21f9, and 0.5.1 | Safe and live |
| The 6,000 direct devices again | bd2603f5 | **The one valid run failed:** safe and live, but the step at 1 s took 107 ms, on four cores that other tests also used. Not traced. A run with the simulator 1 s late was safe, and devices reverted |
| Eight relays with a command for each stretch of feeders, which die, pause and go mute | bd2603f5 | Safe and live, with 4 of 8 steps late and the simulator 9 ms late. With it 1 s late, devices reverted, as they did under 0.5.1 beside it |

The two backlog scenarios have had no valid run yet. The pauses were meant to explain 7 false activations in a stalled drill of bcad31df, and did not. [A model](bugs/few-meters-keep-ended-activation.md) has since given a likely cause.

## Beside 0.5.1

| What | Verdict |
|---|---|
| `audit/roll` to d4f9b607, with 6,000 devices | Void, safe and live. No order of 508 was refused, and 5 of 40 steps were late. A first try with 18,000 never became steady |
| 0.5.1's simulator against new servers: a backlog, a flood, a lost gateway and relay, and a blackout | Void and safe on 5d9f599a and d4f9b607, with nothing unacked. Devices reverted while that simulator was 1.0 and 0.2 s late |
| d4f9b607's simulator against 0.5.1's servers, the same | Void, safe, live and on time |
| A real concentrator with 90 Python devices that lose 2% of their readings, through the same without a flood. In turn the firmware, the concentrator and the servers were 0.5.1's | Each time every acked reading was in its page, control was back within 2 s, and no device reverted for a lost relay |

## Planted bugs

One build of b4db21f9 had five of them together, and each one's scenario gave its violation: `device-has-no-check`, `device-has-no-fence`, `device-never-reverts`, `no-command-deadline` and `no-deduplication`.
The last took two tries, since in the first the bug kept the fleet from becoming steady. The first four scenarios were safe without the bugs. `planted/run` itself was not run.

## Not played

- The plans that are not in the table, among them all that judge power: `limits`, `dispatch`, `blips`, `handovers`, `newcomers` and `resting`. They need idle cores.
- `audit/run`, `audit/upgrade`, and a roll under load.
- A change of keys or a revocation while a gateway is too busy to empty its lane. The outside check's gateways always had time to spare, and drills have neither fault.
- Whether real networks keep the mark on repeats.
