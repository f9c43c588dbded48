# A second reader's verdict on the tests that bear stalls

A second reader, who wrote none of it, read the diff since 7cbe0497 of the tests, cases, drills, simulator and `.ci`. It ends with "Let an ack wait only after a commit of at most 74 ms".
The authors' notes are [timed cases](0.6-timed-cases.md), [stalls](0.6-stalls.md), [turns and sockets](turns-and-sockets.md) and [no 0.5.0](0.6-no-0.5.0.md).
**Nothing was built or played.** No bug was put back to see its test fail.

**The changes stand. Each test still catches its bug, but CI guards less than it did.**

## The 160 cases that left CI

Their syntax trees were compared before and after. No limit, timing, workload or seed has changed. These differences are shared with cases of CI:

- `wait_for` and `within` look once more, at their deadline. That adds at most 0.1 s, or the length of a stall.
- `revoked-device-stops-late` waits for the other devices, and then demands that the revoked still stand. That is stricter.
- Cases that had no mark may now end as `VOID` in place of `WRONG`. Neither passes.

By their descriptions, all rest on real time as they are written. Some need not: `two-units-one-connection` and `drops-partial-messages` count readings in a few seconds, where they could wait for them.

About 60 have an entry in `bugs/` that names no Rust or agent test that still exists. That count is by names, so it is rough. These matter most:

| What only `audit/run` now guards | Cases |
|---|---|
| **An emergency stop at a SunSpec inverter that answers "busy".** With the bug, it fed in for 3 s more | `drops-busy-release`. Neither the agent's tests nor its code's have a busy release |
| A feeder's limit | `late-gateways-push-past-limit`, `move-hides-unseen-load`, `outsized-park-stays-overloaded`, `relay-restart-frees-outsized-park`, `tripped-inverters-block-relief` |
| Control in the wrong direction, or none | `known-liars-reverse-activation`, `lost-commands-keep-lease` |
| Demand that is counted twice, which curtails a feeder needlessly | `returned-site-counts-twice` |
| The judge's `safe` in 13 drills: blackouts, wrong clocks, slow gateways and dying relays | Those of `drills.py`. CI keeps the drills of `crates/nordlicht/tests/drill.rs`, and that of the stage `audit` |

No other moved case guards an acked reading or a fence alone. `roll-keeps-acked-readings` took over the one that did. `dead-connection-holds-stop` has `api/tests/between.rs` beside it.

## The tests that now poll

**None of their bugs would have ended by itself within the 15 s.**

| Bug | Why it lasts |
|---|---|
| An older order replaces a newer | The wrong order holds for 60 or 600 s, and the right one doesn't return after it |
| A setpoint is ended or lost | Nothing gives it again |
| A wrong key, or a relay that keeps its devices | It lasts until an operator acts |
| An appliance's rating, class or limit | It lasts until the agent connects anew |
| Readings that are lacking, or a mark that is never set | They stay so |

What is looser is how soon the right thing must happen. A new bug that only delays it by up to 15 s would pass.
So devices get 55 s to leave cut-off relays, where they had 40, and `dispatch_missed` gets 30 s, where it had 15. `lost-stop-is-shown-and-lifted` may have the wrong count of followers for 15 s.

The API's, the agent's and the console's tests still fail for a missing bound, a false refusal or acceptance, and a late reversion without a stall.
The two tests of slow disks run Raft's election and its leader's fitness on the paused clock, so they are not empty. `a_leader_does_not_give_way_to_slow_disks` was not seen to fail in its new form.

## CI's scripts

`.ci/play-once` skips no test. A binary is replayed from its saved exit code only if that was written, and only for a call without arguments. Otherwise it is played.
`.ci/run` looks only for `FAILED` in its summary. So a stage whose background shell is killed, or whose line can't be written, is missed. That was so before.
The console's stage has lost its debug assertions. So the new invariants hold in neither that stage nor the cases.

## The simulator, the drills and the judge

| Change | Verdict |
|---|---|
| The judge, `audit/check` and the existing scenarios | Unchanged |
| Bundles of 72 ms, and their test's 36,000 µs, now 72,000 | The product's own constant. Devices still send when they sample, and no allowance follows it. The wait is in every ack's and window's time |
| A fast device's next sample is taken in the same sweep | No link, meter or flood is kinder, and no sample is early. But bundles are fuller, so **a gain in a drill with fast devices is partly the simulator's** |
| The same change | It lets a device nap that is not quiet, or is in an island. Its retry or hello can then leave up to a sweep late, and the lag doesn't show that. It needs fast devices or a late simulator |
| `ROUND_S` of 64 | Looser for a starved feeder, [as its note says](turns-and-sockets.md) |
| The overload table demands a load of 0.67, and two heirs at 85% must drain in time | Stricter. The known issue's other bounds are unchanged |
| The tests of a turn's credit | They follow the new design. A whole feeder's bytes are now bounded only by the test of its link |
| `way-back-destroys-readings` is deleted, and three cases take 0.5.1 | Accepted. No test plays a real 0.4 any more, and no manual offers that way |

## The product

No bug was found in Raft's patience, the gateway's ticks, turns and sockets, or its taking of old readings in runs. The vectorised placing of seats and the renamings were only skimmed.
Each new assertion is checked at compile time or only in debug builds, but for one `expect` in `release_acks`. That one holds, since `take_saved` gives only commits that have their answer.

## The last changes

Another reader, who wrote none of it either, read every later change to code, tests and `.ci`, up to "Test the room that relief leaves an heir, and note the simulator's change".
That reader also read the three commits of [no 0.5.0](0.6-no-0.5.0.md), and held them against the code of 0.5.1. **Again nothing was built or played.**

**The changes stand.** None was found to lose data, give a wrong answer or break the roll from 0.5.1. The reservations are in bold.

### Tests, CI and the simulator

| Change | Verdict |
|---|---|
| Three tests of `orders` wait until the log knows of readings | Their assertions are the same. But **the wait steps round [a real gap](../bugs/half-replayed-log-trusts-wall-clocks.md)**, which is a known issue without a test. The failure that led to the wait was not traced, and at its rate of 1 in 26, 61 clean runs happen by chance one time in 11 |
| Raft's tests in paused time | The old ones are unchanged. The new one judges the state at the very moment when a leader is first named. No new test covers that after a snapshot or a restore |
| The new tests of relief and of fast devices | Both run on simulated clocks. The first demands a move and a refusal |
| The tests that served 0.5.0 | As their note says. One demand went, with the refusal that it tested. The hand-made catalogue keeps its assertions |
| `test_so_does_one_relay_with_a_current_map_after_a_prompt` | Stricter. The device must now greet by itself |
| `.ci/run` | Stricter. A stage that leaves no result now fails the run, which closes the gap named above |
| The simulator's sweep | The judge, links, meters and floods are untouched. The finding above holds, and a sweep is now up to 72 ms. Such a device's wake is recorded at its own time, but what it sends leaves with the sweep. So **the lag can understate how late the simulator is** |

### The product

| Change | Verdict |
|---|---|
| Raft names no leader until its log is replayed | The entry to wait for is fixed once, so a busy log can't outrun it. A snapshot counts as applied, and each restart of Raft forgets the entry. Elections and replication don't wait. The driver reads the leader before the state, so it never pairs a new leader with an older state |
| The same, if the log becomes shorter | **One narrow wedge, by reading.** A coordinator is still catching up, the others are restored to a shorter log, and nothing that it has applied contradicts theirs. It then names no leader until the log is as long again. If it is elected, it drops every proposal. A restart ends that, and a restore's first step is to stop every node. Lowering `replay_until` to the latest committed index should close it |
| Relief leaves an heir room | It allows only moves that were allowed before, and failovers and drains don't ask it. It also holds back feeders that go home. A move that ends under 80% has no such margin, so a large feeder can still saturate its heir. **The journal gives no measurement for the factor of 1.5** |
| `PROMPT_MS` of 74 | Fewer acks wait, and none leaves before its commit. With the bundle it makes the same 146 ms as before. Where commits take 75 to 110 ms, a gateway now sends up to twice as many acks |
| The gates for 0.5.0 are gone | A gateway of 0.5.1 hears `Upgraded` until format 6, and counts as down after that. Nodes of 0.5.1 read amended maps, and their relays don't read `turn`. `readers_upgraded` is stored as 0.5.1 stores it. Nothing refuses a node of 0.5.0 during the roll, so only the changelog's steps keep it out |
