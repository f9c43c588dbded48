# Tests that fail by chance

## The problem

One test failed once: `delivered_w` was 397.8 kW where the readings had moved by 375.7. It had passed every time before.

The first guess was the wander of simulated power. That has a standard deviation of 3.9 kW in this fleet, so it can't
explain 22. An export of the first windows did: `delivered_w` began at 34 kW and decayed with a lag of 2 s, while
`power_w + delivered_w` stayed the same to the watt. Devices boot into their safe default, which caps chargers, and the
test took its baseline while they came back. The product was right. The test now waits for calm, and asserts that identity.

## Finding the others

| Way | Found |
|---|---|
| Reading every test that runs in real time | Tests that named windows in advance, though a device that is held up skips one. A comparison of offsets while a dispatch converged. Property tests without a seed |
| Two cores, on a machine with a load of 40 to 200 | The Python device never took its new seat in 9 moves of 56. It waited for a verdict on its whole backlog, and a gateway answers only some of a moved device's readings at once. With the protocol's rule, 0 of 48 |
| Stopping every process of a test for up to 0.4 s, about every 5 s | Nothing more |
| The same for up to 1.2 s | Devices rightly reverted in a drill. Raft's leader moved between two faults. A stopping node ran out of its 200 ms |
| Eight copies of the backup's test on one core | A moved log that heard only one other was taken for a backup, which is safe. Coordinators that started apart each entered a stop. Many runs never got control at all: no test bears that load |

Stopping the whole tree of processes is what a busy virtual machine does, and it finds in minutes what load alone does not.

## What stays

A drill's test excuses reversions, and nothing else, if its simulator was over 250 ms late at p99. A takeover while a
dispatch still converges is not tested on a real cluster: the offset then moves by nearly 5% a window under any holder,
which is as much as the step that the test looks for.

## On starved cores, with 0.6

At a load of 140 on 16 cores, two tests of the API failed once, and passed in two replays each.
`every_operation_takes_a_token_…` saw none of 70 streams turned away, probably because stalled ones gave way. `reserve_and_delivery_match_…` had a dispatch of 102% of an earlier window's reserve accepted.

Both [were changed](changed-tests/0.6-stalls.md), for the causes that the code allows. Neither failure was reproduced.

## Stalls of 0.3 to 0.8 s, about every 8 s

These were played so, on ten cores of a machine with a load of 130 to 400.

| Tests | Failed | Cause |
|---|---|---|
| 144 in Rust | `reserve_and_delivery_match_…`, twice of three runs | At a load of 300 the fleet never was calm for 3 s, and once never became steady. That stays: the test needs a fleet that follows |
| The unit tests of 35 binaries, with stalls every 0.7 s | `a_snapshot_that_is_slower_…`, in three runs of three | A new leader rightly sent its own snapshot. Allowing one transfer for each leader still failed 3 runs of 16. As it is now, 0 of 32 |
| 13 of the agent | One, in two runs of two, with stalls every 5 s | It judged 3 s in which devices had rightly reverted |
| 77 of the console, with 240 feeders | One | It waited for a search's single answer to change |
| The console with 2,400 feeders, unoptimised | Five of six on full cores, and later one of fourteen | Coverage never became whole. That cluster and its page need 3.5 cores, so CI now uses an optimised binary. With a release build all 77 passed |
| The stages `clients` and `audit` | None | |

The agent once vanished without a line in its log, and its exit status was not kept. It did not recur. The test now names the status.

The timeouts of `orders_commit_on_disks_that_have_all_but_failed` were [a bug](bugs/slow-disks-elect-nobody.md), which a stall brings out.
`a_gateway_with_hot_feeders_is_relieved` runs on simulated clocks with a fixed seed, so no stall can fail it.

Stalls every 4 s then brought out [a second bug](bugs/half-replayed-log-trusts-wall-clocks.md), in a test of `orders`.

## One timeout without a cause

`megawatts_come_from_the_gateways_disks_after_a_blackout_that_takes_those_of_the_aggregators` once timed out on "the same megawatts", on four cores that it shared with four clusters and a simulation. The nodes' logs were not kept.
It did not recur in 8 copies at once on four cores, nor in 12 with stalls of up to 2.5 s. Of those 12, five were too starved to get control at their start, and one was cut short. No node panicked.

Two guesses, from reading. The test takes its first figures 2 s after their windows, when a late command can still change the reserve at the same coverage. And it waits for the gateways' files, but not for the controllers' logbooks, which the reserve needs too.

`the_drill_disk_agrees_with_the_model_before_and_after_a_power_cut` failed in one CI run of three, since its port was still in use. It starts a node 60 times on one port, each just after dropping the last.
The likely cause, which is not confirmed, is a child that another test had forked, and that held the socket until its `exec`. The tests' `start` now waits for the port. Their checks are unchanged.

## A failure without a name

One run of CI failed in the Rust tests, and only the end of its log was kept. **Which test failed is not known.** `.ci/run` now ends with the names and messages, and gives the tests a network of their own.

Each binary with clocks or sockets was then played again and again with 16 threads, on six crowded cores of a Xeon (model 207). The tests were told that they had 16 cores, so four clusters ran at once as in CI.
Some runs had stalls of all processes for 0.3 to 0.6 s, some had stalls of a few, and about half had a release build in place of the unoptimised one.

| Test | Failed | Cause |
|---|---|---|
| `a_busy_link_costs_no_command` | 1 of about 50 | [A margin of 3 ms](changed-tests/busy-link.md), five times in each run. It is the likeliest of these to have failed in CI |
| `a_node_that_cannot_have_it_says_why_…` | 2 of the first 10, with several copies at once | [A bug](bugs/xdp-wait-uses-up-locked-memory.md) |
| `reserve_and_delivery_match_…` | 1 of 12 with a release build | [It judged a window from before its order](changed-tests/reserve-under-a-limit.md) |
| The same | Once, with gaps of seconds in its windows | Starved cores left no event whole, and the test demands one response time. That stays |
| Two of the drills | In 2 runs of 17 | Devices reverted while acks took 1.4 to 2.4 s, on cores that eight or more clusters shared. That stays |

Nothing else failed, in 20 to 25 runs each of `api` and `orders`, 10 to 17 of the other binaries with clusters, and 36 of `simulator`. So a test that fails one run in twenty may well be left. After their mends, the runtime's tests passed about 70 runs.

**Wrong guess:** that the tests which had changed last were to blame. Those of a restore passed over 30 further runs. All three causes were in older tests, and one needed a faster build rather than a slower machine.
