# Verdict on the rig and the tests that changed after the first speed work

A second reader, who wrote none of the product's code, read these. It follows [the first verdict](0.6-speed-verdict.md), which ends at f48db115.

| Change | Verdict |
|---|---|
| "Play on after a backlog's last ack, and then demand exact totals" | Accepted. Every reading must be acked by the old deadline, and no wrong total is excused any more. The 500 ms apply to every seed, not only to overloads: a seed whose last ack comes in its last 500 ms now has up to 1 s for its totals and copies, where it had what was left |
| "Revert dropping what has waited and the 32 sockets" | Accepted. The two deleted tests tested only the deleted functions. `ROUND_S` goes back to 16 s with the number of sockets |
| "Wait for patient devices' complaints before a restarted relay counts" | Accepted. The product waits longer, and the case that found the bug is unchanged. The unit test goes by the constant, so only that case ties the wait to the firmware's pace |
| The outside check's plan `backlogs` | **Weaker than it said.** It silenced "most devices of a large feeder", but took only the spare ones, an eighth. So a backlog had about 600 readings. Now all of the feeder's devices go unacked, which makes it about 5,000. The reader made that change, and nobody else has read it |
| The scenarios `backlog-amid-cuts` and `backlog-amid-deaths` | Accepted. They are new, and lower no limit |
| "Wait for a killed node's last thread and for the regions' marks in two tests" | Accepted. Each waits for the state that it then asserts, with the same figures |
| "Show a void drill's steps over the simulator's punctual threads" | Accepted. The limit of 5 ms has only moved, and the verdict and the exit code can't change. The line says that it is no pass. It leaves out late threads' answers but not their votes, which errs on the slow side |
| "Count a restarted relay once its devices have confirmed its welcomes" | Accepted. The unit test has more cases than before, and the relay's model now pays for each prompt. The outside check's devices now heed prompts, as the protocol has asked since 0.5 |
| "Command regions of slow meters without votes" | Accepted. The simulation no longer demands that a device without a frequency checks its commands, and only the new seeds have such devices. It gains two demands for all seeds: the exact mean, and a fresh reading behind each command without an estimate |
| The coordinators' split into three crates | Accepted. The recorded schema is the same but for the crates' names, and both new crates are recorded. The property of peers' messages has moved with its type |
| The archive's tests of uploads | Accepted. One that expects a failure has a sixth of the patience, and still demands it |

## The simulator's three short loops

These are the commits from "Take a round's samples in three short loops" to "Say why a tick is rounded up by hand". The simulator's and the record's changes were read whole, and the device's in part.

**Nothing is kinder.** Each reading still draws its own delay and loss from its sample's time, and joins a bundle only once it has arrived. Meters, floods and the limit on lag are untouched. Lag is still counted for every sample.

| Change | Verdict |
|---|---|
| A tick of time 0 is now 0, not 1 | The same. The one caller that can pass 0 keeps its tick |
| A concentrator learns a moved seat when the frame is sent, not when it arrives | The same, since no ack can come sooner |
| A device's backlog holds at most 30,000 readings | The horizon has 24,000 at the shortest interval |
| The count of acked readings is that of their histogram | The same readings enter both |
| The test of a stall no longer expects to fail | Stricter: it plays six stalls, not one |

## The gateway's live path

| Change | Verdict |
|---|---|
| "Let a concentrator bundle readings for 72 ms" | Accepted as a change of the product, whose constant the simulator shares. Devices still send at their samples, and the wait is in the acks' and windows' figures. It also halves the simulator's sweeps and datagrams, so a part of that gain is not the simulator's own. Concentrators of 0.5.1 keep their 36 ms, and cost a gateway more |
| The links' test polls for a relay's bulk messages to a gateway | Accepted, since the gateway is no longer meant to wake for those. No test bounds how long they may wait |

## Later changes

| Change | Verdict |
|---|---|
| "Seal a flood's readings together, let naps outlast the longer bundles" | Accepted. A flood keeps the same readings, and its test has one more case. A device must now be quiet for longer to nap, which costs the simulator more. The deleted `large` was ignored, and only for measuring |
| "Wake a controller only for what is urgent" | It only adds tests |
| "Run in containers" | Accepted. A host name is now resolved, so the test of that mistake uses an address without a port. The stand-in for systemd no longer reloads a unit, as its version 252 can't |
| "Make IEC 104's windows, timers and time zone settings" | Accepted. The old tests keep the standard's figures |
| "Read from sealed files in the case of a follower under faults" | Accepted. The deleted case's demand has moved into the other. A follower that starts from the beginning into a pipe is no longer played on sealed files, and the background has 2,000 devices, not 3,000 |
| "Judge a short scrape by its series" | **Looser in one way.** It no longer bounds the time of the answer, and one good scrape in ten passes. Accepted, since a test in CI may judge no speed, and its author says that the old code fails it |
| "Bundle readings for 36 ms again" | It takes back the longer bundles above. The product changed, and not the overload test that failed |
| "Let devices that are held up skip samples during the follower's outage" | Accepted. It lowers a condition of the set-up, from four unacked readings a second to one. Every acked reading is still compared |

The reading ends at e207f4ff.
