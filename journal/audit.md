# Auditing from outside

## The problem

The servers, the simulator and the judge were built together, so they can share a blind spot. The audit was written
from the design, `docs/` and `/openapi.json`, without reading any Rust. That also tests the documents: whatever the audit
needed and couldn't find is missing from them. [audit/promises.md](../audit/promises.md) lists the checks.

## Choices

| Question | Chosen | Why not otherwise |
|---|---|---|
| How to doctor a record | A copy in memory, and only the promise in question is checked again | Rewriting gzipped tables and running every check would cost a whole check for each promise |
| When a doctor counts as caught | Its check has a finding that the untouched record lacks | "The audit fails" is also true of a record that failed before, or for another reason |
| Large records | Ranges of 500,000 feeder-windows, each read anew | Every check of readings is local to a window. The soak drill has millions of them |
| Excuses | Who can reach whom, for each period between faults | A rule for each kind of fault misses combinations |
| Exact aggregates beside a simulated fleet | The Python devices get a feeder to themselves | With six devices a window has 64 subsets, so even an early revision is checked exactly. A record bounds it only loosely |
| A stale command on a real cluster | SIGSTOP the device for 4 s, so that commands wait in its socket | It needs no hook in the device, and no proxy |
| AEGIS-128L and Ed25519 | `pyaegis` and `cryptography` | They reproduced the page's vectors at the first try |

On a busy 32-core VM, a record of 6,000 devices took 5 to 12 s to check and 13 to 24 s to self-test. A record of the
full fleet or of the soak drill was not available; `fleet.toml` with all 2,400 feeders and 9,600 devices took 44 s
and 1.4 GB to check, and 16 s to self-test.

## What it found

With 17 scenarios of its own, 18 random seeds, six of `drills/` scaled down, and five runs of the clients:

| Fault | Seen by | Evidence |
|---|---|---|
| Wall clocks that step back during a blackout leave cluster time behind the devices | Both judges | `dark-leap-back.toml`: 7.8 s behind, 8,221 valid readings refused, and rebooted devices took a second reading with the same identity |
| Wall clocks that step forward during a blackout, or 100 ms before one, move cluster time by an hour | Both judges, but the drill exited as void | `dark-leap-forward.toml`, `leap-then-dark.toml`: valid readings refused, and the backlog never drained |
| A revision fell from 2,969 to 2,503, not marked stale | Only the audit | `forgetful.toml`: both aggregators and a gateway emptied, while another gateway was paused |
| After a blackout the command log lacked its last seconds, and didn't say so | Only the clients | Commands that the Python device had applied were in neither aggregator's log |
| A device's readings up to "now" lacked an acked one of the current window | Only the clients | 11 of 344 pages in one run |
| Regions of 300 meters, a third of one lying, answer late | Both judges | `tiny.toml`: p99 118 to 124 ms |
| The judge left edges unscored while gateways were cut from controllers | Only the audit | `deaf-controller.toml`, where the system was on time, and `tiny.toml`, where it was not |

Rereading the caveats in `docs/` raised these: `up` set a retention limit without saying so; both copies could go to one
machine once only one site was left; an export of times without windows was unchecked and still exited 0; one old
coordinator disk could lose a confirmed order after a blackout; a cut-off aggregator honoured a revoked token without
limit; and a removed node kept its link keys.

The audit was also run on about 100 records of other drills. It agreed with `nordlicht check` on every one that had
today's format, among them one with a reading twice in a log and one with a false activation. `overlap.toml` on three
loopback hosts was clean.

## Wrong guesses

- `dark-leap-back.toml` first looked like lost readings that the judge had missed: 1,122 expected and 561 stored. The
  judge was right. The devices had forgotten the first 561 at a reboot, and the second had the same identities, which the
  audit took for the first. The cause is that cluster time fell back, and `steady_cluster_time` now names it.
- The scenarios aimed at the lease, at takeovers during takeovers, at one-way cuts and at damaged disks found nothing.
  The faults were where a document said "for good" or "may": reading caveats was the quickest way to a failing scenario.

## What the protocol's page lacked

No byte layout was wrong. The page didn't say how to enrol a device, how a welcome is matched to its relay, what to do
with a slow welcome after the first, the credit before the first ack, which of two anchors gives the age, or whether a
command for other classes counts as applied. Two formulas depended on the precedence of `mod` and `>>`.

## The runs before 0.1.0

At cf50cbd, two of 23 drills failed. In `forgetful.toml` a revision still fell without being marked stale, which
024e594 mended. `for-good.toml` left 10,491 readings of two feeders unacked for good: a gateway whose acks were being lost
counted as cut off only if the devices of *most* of its feeders looked elsewhere, and two of its four were idle. aeb6fe1
counts only feeders whose devices send something. There all 23 passed.

That pass hid a fault. The controller in `grey.toml` is delayed, not halted, and its takeover took 673 ms. The audit timed
only halted controllers. It now times every takeover, and fails 0.1.0 on that scenario.

## After 0.1.0

Reading the promises again added seven checks of a record and three of the clients. Four of the seven watch the drill
itself, since its simulator was being made cheaper: the report's figures, the devices' schedule, their noise and their links.

Then came about 65 new scenarios written for one suspicion each, 198 random ones with odd shapes and overlapping faults, and 77
random blackouts with clock steps and rebooting fleets. They ran on whichever commit was newest, beside compilers. A process
that slept 2 ms at a time logged the machine's stalls, to tell those from the product's. It missed stalls of single cores, so
a late edge in a void drill was also traced through the times at which commands arrived and were applied.

| Fault | Seen by | Evidence | Outcome |
|---|---|---|---|
| Servers and devices lose power, and wall clocks step back: cluster time retreats over acked windows | Both judges | `all-dark.toml`: 15,786 acked readings lost on 0.1.0 | ef5cfe4 made it safe but not live, and 6f625b4 live. A small step back remains a limit |
| A paused aggregator wakes with the old number of enrolled devices | Only the clients | Eight pauses across an enrolment: 31 answers on 0.1.0 overstated coverage, unmarked | Such windows are now marked stale. They still state the old number |
| Liars with 49% push a region the wrong way | Only the audit | `lying-feeders.toml`: +1000 at 50.3 Hz. The judge looks only at a quiet grid | abec439 |
| Liars hold a step back, or stop all commands | Both judges; only the audit | `frozen-meters.toml`: 220 ms. `half-heard.toml`: never. `one-loud-feeder.toml`: no command for 1.15 s | abec439 |
| A step of 5 mHz is late | Both judges | `waves.toml`: 236 ms | About 100 ms since abec439, so it can still fail. 2 mHz is not answered in a second |
| Delayed controllers overrun the takeover | Only the audit, but for one edge | `slow-controller.toml`: 609 to 670 ms | 9ca283f |
| The holder reaches only a relay that can't reach devices, and keeps its lease | Both judges | `crossed-paths.toml`: no command for 4.3 s, and the fleet reverted | It yields to a rival that reaches both |
| The holder's link flaps | Both judges | `both-slow.toml`: no command for 1.65 s | ef5cfe4 |
| A relay fails just after its partner's restart | Both judges | `relay-turns.toml`: 1,115 ms | c61f49f |
| With two gateways and a 5 s fsync, nothing is ever acked | Both judges | `crawl.toml`: 181,204 unacked | d942e08 |
| A backlog of ten minutes drains at 30 readings a second | Both judges | An 11-minute drill, too long to keep here | d942e08 raised the credit. It passes at b9eb3e0, draining in 13 s |
| Devices wait 12.5 s for an ack after their concentrator dies | Only as a figure | `substations.toml`: drain 14.8 s | 4.1 s since cbac1f7 |
| A late simulator counted its bundled frames as on time | Reading its diff | Up to half of the lag's entries were diluted | 8f4117f |

The faults came from the written scenarios, and from pairs of faults that are each harmless. The random ones added only
variants of the liars. No random blackout was unsafe: `all-dark.toml` needs a large step back *and* devices that return
after the servers. One fault was seen once and not again: 129 devices rejected a change as expired, 6 s after their concentrator
had been delayed by 300 ms. A bound from a slow welcome would explain it, but a scenario aimed at that passed.

### Where the audit was wrong

| It demanded | But | Now |
|---|---|---|
| A takeover within 500 ms | No device could show it: all were held, or readdressed | Excused while no device is owed |
| The state bit within 50 ms of its commands | A slow welcome had put a device's clock off by 180 ms | 400 ms, the slowest welcome that sets a clock. `reverts_in_time` keeps the exact limit |
| The droop's answer in every command | A controller that sees again asks for 0 for a few milliseconds | 0 is allowed just after a shortage, and nothing else |
| Cluster time unmoved by any wall clock | If servers and devices were all off, no other clock is left | There it must only rise. `all-dark.toml` leaps 538 s forward, which is less than the design asks |
| Windows within 2 s | Time is tentative after a blackout until a device is heard | Excused until then |
| A reversion in the blackout from every Python device | One had just rebooted, and followed nothing yet | It waits for a command first |

The judge's `takeover_ms` can read seconds when the region's devices were held or garbled at the time. That is its
definition, not a slow takeover.

## The last two runs

Both are whole runs of `JOBS=7 audit/run` on 20 cores of a shared 32-core VM, and took 6.3 minutes each. They played
41 scenarios and seeds 9101 to 9106. Each was run once. **Neither is clean.**

| Part | b9eb3e0 | 2ff9b4d |
|---|---|---|
| The Python device | 15 of 15 tests | 15 of 15 |
| Clients beside 6 faults | 12 of 13 promises: the old number of enrolled devices | 13 of 13, with the enrolment now made during the pause |
| `nordlicht drill` | 46 exit 0, 1 void | 45 exit 0, 1 void, **1 late** |
| `audit/check`, 37 checks | 47 pass | 45 pass, **2 fail** |
| Self-tests | 47 catch all 37 | 47 catch all 37 |
| Loop p99 | At most 83 ms | At most 84 ms, but for the late one |
| Takeover, in 20 drills | 365 to 472 ms | 361 to 463 ms |

Nothing was lost, doubled, unfenced or falsely activated in either. These remain open at 2ff9b4d:

- **A revision fell, not marked stale.** In `flapping.toml` an aggregator came back on a torn disk, and a gateway lost power
  100 ms later. The aggregator then gave recent windows without about a sixth of their readings: 3,359 after 4,041, and
  4,041 again 190 ms later. They were marked partial, with true coverage. Only the audit sees it, and it saw it in one of
  four runs of that scenario. `docs/integrate/api.md` now states it.
- **A step of 5 mHz took 100.6 ms** in `waves.toml`, in a valid drill. `docs/internals/control.md` shows that such steps can take longer.
- **`crawl.toml` is void**, though safe, live and on time. A 5 s commit releases its acks in one burst, and the simulator opens them
  late. A smaller fleet was the wrong cure: the lag was 12.9 ms with 8,000 devices, 5.8 with 2,000, 6.5 with 800, and 3.6 and 5.4
  with the 300 that it has now.

On separate 8-core VMs at b9eb3e0, seeds 34 and 100 of direct devices missed `tracks_the_grid`, at 98.9%. Their records
were not kept. Seed 100 passed here, and seed 34 was not tried.

`nordlicht enrol` waited 120 s for a paused aggregator before it succeeded. The clients now pause the other one.

## After 0.2.0

### Allowances that were too wide

| It allowed | Now | Effect |
|---|---|---|
| Any leap of cluster time, once servers and devices were all off and any wall clock stepped | The step of the coordinators' median clock, in its direction only | 0.2.0 fails `all-dark.toml` with its 538 s. It also found the leap in `dark-long-waiters.toml` |
| 2 s to publish a window, or 4 s near an aggregator's halt | 1 s | None: without an excuse, the slowest took under 950 ms |
| Up to 500 ms more for a false activation, if a *gateway* was paused or delayed | Only for a controller or relay. Late readings must stay out | None |
| An edge that ended within 100 ms of its allowance went unscored | It is scored | None |
| A fallen revision, if stale and after a lost disk | Two gateways must be bad too | None |
| No drain without coordinators | Untouched gateways must drain | None |
| From the clients: an old number of enrolled devices if stale, and 2.1 s to revert | Never, and 2.05 s | None |

Three checks are new: `counts_only_saved`, `no_unseen_reversion` and `owed_as_written`. The last two exist because the
simulator decides who is owed, and both judges had believed it.

### Faults

About 50 written scenarios and 80 random ones were aimed at what had changed. Again the written ones found everything.

| Fault | Evidence | Outcome |
|---|---|---|
| Devices that wait for their turn to greet miss commands when the other relay fails | `turns-direct.toml`: 1,106 ms, against 61 on 0.2.0. Three more scenarios | 02a86ec |
| A controller that starts after a relay's death can't name its clock | `large/turns-new-controllers.toml`: 69,704 needless reversions, against 131 on 0.2.0 | fd7aec4, unless all controllers restart |
| After an outage of over 10 minutes and one emptied gateway, earlier windows keep half of their readings | `dark-all-forward.toml`: 1,000 after 2,020. Also in 0.2.0 | a10b2ca |
| Cluster time leaps although every wall clock is right | `dark-long-waiters.toml`: 8.7 s ahead. Only the audit sees it | e4ab637, unless the clocks were set back too |
| A large region with few meters left is late | `limits/panel-few-left.toml`: up to 198 ms, against 581 on 0.2.0 | A stated limit |
| The judge excused a controller that was cut from one coordinator of three | `minority-cuts.toml`: 7 of 10 edges unscored | da0e388 |
| A relay dies a second after a large fleet has attached. From 1.0 to 1.3 s later, every command misses 1 to 5% of the devices | `large/one-relay-dies.toml`: 369 ms, against 81 on 0.2.0. Not with 300,000 devices, nor if the relay dies 2 s later | fc2cb29, where it takes 62 ms |

The last was found by chance, in the quiet first seconds of a scenario about something else. Most scenarios put a step
100 ms after a fault, and the next over a second later. A step every 400 ms finds such holes. And since 02a86ec a fleet of
under 25,000 takes no turns, so only the large scenarios test them.

### Where the audit was wrong

| It demanded | But |
|---|---|
| One reading for each identity, and so reported losses in `dark-late-half.toml` | The second reading was refused, and the first was stored. An unacked reading is now matched by its values too |
| Commands 2 s after an emptied coordinator's restart, in `drills/field/empty-voter.toml` | The only one that knew the newest epoch was still away |
| The last, unsaved window before an outage of an hour | The cluster was off when it ended, and no device can send it later |
| An activation from a controller in a void drill | The simulator had stalled for long enough to blind it |

### Changes to the judge and the simulator, checked by behaviour

| Commit | Test | Result |
|---|---|---|
| f51d2b7 | Relays cut from one coordinator | Stricter: the edges are scored. It had left the same gap for other roles |
| b416ca4 | Windows removed before, in and after the silence of an hour's leap | The judge failed all seven copies |
| e7e10b7 | `falls.toml`: 1,200 falls, against the times of the last commands | All 900 whose side is certain were counted on it. Looking 200 ms later would have misplaced 332 |
| 604eaf9 | A million devices on one core | Void after 37 s, and never a pass |
| 45e7750 | Affinities during `fleet.toml` | Only the simulator's threads are pinned |
| ac26d49 | Samples of `fleet.toml` from -1 s to 1.2 s | 4,000,000 in every window |

Over 135 records the judge never stated a better p99 than the audit found. It scored 861 edges, and the audit 891. The 30 more
were all on time. Most are behind relays without coordinators, or outlast a shortage.

### The last runs, and what they leave open

`catching-up-beats.toml` once published a window after 1.08 s, against the audit's 1 s. The only running aggregator had just started. That case was given 2 s (d9c17d5), and then
the limit was put back: it had been loosened after a failure, and was no longer as strict. So the drill can fail.

| Run | Commit, machine | Result |
|---|---|---|
| Deterministic seeds 1 to 100,000 | de4190e | All pass. The longest takeover took 472 ms |
| Seeds 100,001 to 128,000 | fc2cb29 | **122105 is a false activation**, on de4190e too |
| Random scenarios 1 to 200 | 0da1101, beside seeds at idle priority | All pass |
| Random scenarios 201 to 400 | fc2cb29, beside the audit, seeds and a build: a load of 45 on 32 cores | 233, 287 and 333 were late, at 101 to 121 ms. The judge calls 328 unsafe |
| `audit/run` | The same | `giant-offline` was late (386 ms for 6 of 500 devices), and `readdress-one-relay` (107 ms). All else passes |
| `audit/scenarios/large`, and the shipped drills | fc2cb29, idle | `turns-few-scouts` was late at 101.1 ms, with one meter in 8 and one relay. All else passes |

Each of the six that failed under that load was then run once on the idle machine, and passed, the worst at 77 ms. None had been void, though. The simulator's lag doesn't show a starved server, so
starvation is likely and not proved.

**328** is the judge's mistake. A `stop` of all nodes has one end, that of the slowest, and gateways took a second longer than relays and controllers. The judge took the controller for blind in that second,
while it had sentinels. `audit/check` passes the record. The record [now has](honest-drills.md) an end for each node.

**122105** is not fixed. After a blackout, two of a region's three feeders were unheard, and the third, 16 of its 60 meters, spoke for it. Then all 16 froze at a false frequency, and 228 ms later the
region activated. Frozen meters are known by others that scatter, and there were none. Following nobody unless a majority is heard would end it, and would also make every region with a large outage revert.

## For 0.5

### Checks that could not fail

A review of 0.4.0 found four ways in which a wrong product passed.

| What passed | How it was shown | Now |
|---|---|---|
| Any number of `stale` answers | All 9,943 live answers of a passing drill were marked in its record, and both judges passed it | No answer may be `stale` 3 s after a server's fault |
| An overloaded feeder, if readings were late | A delay of 430 ms to every gateway counted as a cut, which left "too little" to control with | Delays of up to 1 s on the gateways' links are left out when that is worked out |
| A fixed bug that came back, or a known issue that grew | The runner passed on every outcome but a crash of the case | Each case has an expectation, and a known issue a bound |
| A false activation, or a false alarm of one | A starved drill had three, and nothing said when the commands were signed | Controllers note each command in a drill |

**Old windows had to be asked for.** A mark can come over the last ten minutes at once, and no stream carries that. Asking for the whole run every second would cost the servers
about 10,000 rows a second for each aggregator in a drill of a minute, and distort the figures. So each poll takes two earlier windows, scattered over the run.

**A node that is halted for good** first had its fault last to the end, which would have excused every mark in such drills. It now ends when it starts. Of twelve drills played on
a build with the old marks, ten passed the bound. One was starved. In `long-dark-gone` the two judges disagreed, and both were wrong: windows that cluster time had leapt over
got a start an hour after the drill in one, and before it in the other. They now lie at the leap.

**The time of signing** had three possible sources. The command log is in cluster time and needs an aggregator, which a collapse may not leave. A kernel's time of arrival is
independent of the product, but a starved relay would still blur it. A controller's note is on the host's own clock, like a coordinator's grant, and costs one write after each
command. It cuts both ways: an event that begins after the signing no longer excuses the command. The starved drill has not been played again, so its three activations are still unexplained.

### Cases

Twelve bugs had scripts on three harnesses. On one harness, 32 cases showed their bugs on 0.4.0, at the sizes that had been reported, and took about 3 minutes on 16 jobs.

- **A wrong verdict is never replayed,** but a case that measures a duration is void if its own devices stood still for over 250 ms. At a load of 200 on 24 cores, a dispatch
  seemed to fall from 60 kW to 0.1 kW. The devices had stood still for 0.48 s, and on four idle cores the case was right. Cases that demand "never over the limit" get no such excuse, and held at that load.
- **Preconditions wait.** `rollback-unnoticed` demanded that files were put back within 1.8 s, and a busy machine missed that. The product must be right either way, so the demand went.
- **The harness raised one false alarm.** A moved device counted on its new feeder with its old power until the next tick, 4 ms later, which showed as 112% of the limit.
- **A seed is a weak test of a known issue.** That of `slow-sealing` began to pass without its cause having changed. The runner fails on that, so that the page and the tests can't drift apart.

### The outside check on protocol 3

Its devices were rewritten from the protocol's page, and matched every vector at the first try. The page left open when a hello counts as missed, whether to take the ticket of an
outdated welcome, how four tickets outlast a slow count, and that a refused reading may be saved all the same. It also showed that one saved stamp lets a disarming replace a stop of the fleet.

Two alarms were not the product's. A restore's own stop has no stamp, which only the page on backups said. And three feeders stayed on one copy for 105 s, because the machine's
disk had under a twentieth free, which is the reserve below which a gateway takes no repairs.

A drill was judged not safe for `wrong_way`, by up to 1.68 s. Its simulator had stood still for 1.22 s at that edge and skipped four windows, so those devices had no sample to check by. On idle
cores the drill passed. The upgrade first kept the simulator of 0.4 running, against the changelog's steps. Its devices can't read the new acks, so each gateway in turn seemed mute, and feeders kept moving.

### The outside check before the protocol's freeze

The devices were brought up to the greeting table, retries by credit, live batches, key lists and resting votes, again from the page. It left ten things open, among them how often to greet after a refusal,
what a "try" is, whether starting over ends an order, and how large a batch of retries may be. The page now says them.

**A wrong order needed an accident.** In `blips`, the coordinators happened to move the limited feeder a second before half of its links went, and it got [too much relief](wrong-orders.md#a-former-gateways-loads).
The first guess was that unheard devices counted twice, but only two had said so. The second was that the orders of 399, 319 and 255 followed the votes' return, but they were one bad load and its decay.
The coordinators' log then showed the move.

A plan that drained the owner ten times showed it once, too near a step of the frequency for `limits` to judge. That plan also broke `summaries`, with 420 mismatches in 188,745 readings:
it moved feeders 50 times in a minute, and a new owner's first summary may be off. It was dropped, since it could only have passed with a looser check.
`rig/deterministic/tests/handovers.rs` tests the cause instead, and counted 16 bad loads before the fix.
A second run of that plan, after the fix, had no excess of relief, but showed [too little](bugs/relief-dips-after-a-move.md) just after three moves.

**One fresh seed in about 6,000 gave a wrong answer.** In 84000207 an owner withheld a window with acked readings, and stopped saying so when a former owner's batch matched it. That one's disk was dead, so nobody published it.

**The argument about keys held for the derivation, and failed around it.** No node's file leads to a later generation. But the secret of the spare keys was drawn whenever it was missing, so an `admin/` from
before the upgrade silently gave other spares than the fleet had, and the next rotation would have shut every device out. A 17th rotation would have done so too. The secret now follows from the root key, and
a 17th is refused. The manual also handed the new keys to the stolen machine, unless that had been removed first.

**A late checker can fail `orders`.** In one run of `restores`, 226 devices never applied the restore's stop. They ran 350 to 735 ms late throughout, read its commands over 200 ms old, and rightly refused them. The check was left as it is.

Every other failure was a `stale` mark that [lasted too long](bugs/stale-outlasts-a-return.md). The machine was so crowded that `on-time` was untried in about a quarter of the runs.

## The last check of 0.5

| | d6c552e5 | ca552d25 |
|---|---|---|
| The outside check's plans | 28 of 32 passed | 24 of 33 passed |
| Scripts and seeds for the bugs of 516b27e | 119 right | 118 right, and 1 failed |
| Their drills | 8 right, 6 void, 2 wrong | 15 right, 4 void, 3 wrong by known issues |
| Scripts for the bugs of 0.4 | 11 right | 10 right, and 1 failed |
| The 156 drills of `audit/run`, by their own judge | 128 passed, 20 void, 8 failed | 5 passed, 26 void, 125 not played |

No plan lost or doubled a reading, gave a wrong sum, or broke the fence.

**What had never been played found the bugs.** The first run of the new plan `resting` got a [wrong command](resting-members.md) from a standby, and showed [small-feeders-flap](bugs/small-feeders-flap.md).
The first whole `audit/run` found [relay-dies-after-restart](bugs/relay-dies-after-restart.md). On reserved cores, all six of its drills still showed it at ca552d25.

**Playing everything at once was a mistake.** The second round ran at a load of 80 to 390 on 32 cores. `on-time` was untried in 29 plans, and `audit/run` was stopped, since its drills were void. These failed:

| Run | What broke | Reading |
|---|---|---|
| `handovers` | `limits`, `summaries` | Both again on reserved cores. See [relief-dips-after-a-move](bugs/relief-dips-after-a-move.md). Ten drains seem to bring more new owners' first summaries than the check allows |
| `long`, `dead-disks`, `old-roster` | `marks` | Windows were `stale` [over 3 s after a fault](bugs/stale-outlasts-a-return.md) |
| `limits`, `batched-limits` | `limits` | Too much relief, while the check's devices ran over 330 ms late. Both passed with the same seeds on reserved cores |
| `archive` | `orders` | One device didn't show a stop, while the devices ran 0.9 s late |
| `resting` | `rests` | Twice, voters didn't rest within 20 s. That was at the highest load |
| `quick` | No promise | `counted` missed one doctored record |
| `audit/clients` | Needless reversions | At the highest load. It passed at d6c552e5 |
| The scripts `black-hole-leader` and `stale-lifted-early` | Acks that they waited for | Each was right in one further run |

Crowding is the likely cause of the last six rows, but that is not proven.

## At ef7695e7

Each plan and drill had two cores of its own, on a busy machine.

| What | Outcome |
|---|---|
| The outside check's 33 plans | 30 passed, `long` too. `keys`, `mixed` and `cuts` broke `marks`, as feeders went home after a gateway's return: [stale-outlasts-a-return](bugs/stale-outlasts-a-return.md) |
| `audit/roll` from 0.5.0, with 100,000 of its devices on six cores | It passed, with a loop p99 of 71.5 ms, and none of 553 orders refused |
| 121 of the 156 drills | 66 passed, 48 were void, and two found too few cores to start. Five failed: `catching-up-beats`, `crawl`, `relays-direct`, `site-lost-direct`, and `two-feeders`, in which 49% of liars [got two commands](bugs/stall-leaves-liars-alone.md) |

## At cd129166

58 drills had four cores each: the 35 that were left, the five that had failed, and 18 of the others. 53 passed, two were void, and `restore-slow` found too few cores.
Two failed, for [a late window](bugs/window-late-between-two-aggregators.md) and for [needless marks](bugs/marks-follow-unwitnessed-blackout.md).
Of the four that now passed, only `crawl` had got a fix. So the other three may fail again.

`audit/upgrade` passed from 0.5.0 to d89293bf.

## At 98ed80b7

All 156 drills were played once on a release build, each on three or four cores of its own. One change of the gateways came later.

| Outcome | Drills |
|---|---|
| 109 passed, and so did their audits | |
| The audit found a late window | `catching-up-beats`, for [its known issue](bugs/window-late-between-two-aggregators.md) |
| The fleet didn't become steady, as region 0 stayed partial or stale | `roster-cold-start`. It is not traced |
| 45 were void. All were safe, but 8 were not live, and many were late | `9101`, `bare-majority`, `double-blackout`, `flood-after-dark`, `giant-offline`, `island-faults`, `late-holder`, `members-few-left`, `members-one-feeder-left`, `mute-relay-direct`, `owners-after-dark`, `owners-cut`, `owners-flapping`, `owners-full-disk`, `owners-in-turn`, `owners-site-split`, `readdress-one-relay`, `relays-after-dark`, `relays-and-concentrators`, `relays-both-restart`, `relays-direct`, `relays-few-powered`, `relays-new-controller`, `relays-no-concentrators`, `relays-one-by-one`, `relays-without-coordinators`, `restore-starts-stopped`, `retention-of-the-past`, `reversal-unheard`, `roster-unreachable`, `selectors`, `site-flaps`, `site-lost-after-dark`, `site-lost-direct`, `site-lost-in-a-ramp`, `site-paused`, `sites-in-turn`, `slow-controller`, `slow-hello`, `spare-relay`, `substations`, `supplement-old-disk`, `supplement-torn-disk`, `third-copy-dropped`, `waves` |

Most of the void ones, and the one that didn't start, fell into minutes in which the host withheld 5 to 12% of the processor time. The simulator was then 60 to 120 ms late in the three that we looked at.

The steering's 10,000 seeds passed on that code. `cargo test --locked` passed on two cores at 81c3d423, in 50 minutes.

At 81c3d423, the 155 first scripts of the bugs of 0.5.0 were played four at a time on two cores. 145 were right. Of the ten others, six were right on a core each, and one showed [crowded-orders-starve](bugs/crowded-orders-starve.md).
The last three need more cores.
