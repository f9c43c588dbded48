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

At a load of 140 on 16 cores, two tests of the API failed once, and passed in two replays each. Neither is traced, and neither was changed.
`every_operation_takes_a_token_…` saw none of 70 streams turned away, probably because stalled ones gave way. `reserve_and_delivery_match_…` had a dispatch of 102% of an earlier window's reserve accepted.
