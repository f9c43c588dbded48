# An edge is no burst of work for the simulator

## The problem

A step of the frequency gives every device a command within 40 ms. The simulator applied each on the real clock, at 170 to 250 ns a device, since the device first had to
catch up on its nap. With 4 million devices a step took 119 ms at p99 while ten cores were idle, against 67 ms with 2 million. Only commands that changed nothing could wait for the
device's next visit, and idle time around each step went to catching up beforehand.

## The limit

A device shows nothing of a command before its next sample. So a command needs no visit of its own, and what must happen on time is only this: a late simulator has to make the
loop late, and show in the lag.

## Options

| Option | On the real clock, for each device | Verdict |
|---|---|---|
| Apply it as of its drawn arrival, like a renewal | Nothing | Kinder: a stalled shard would hide from the loop. Not built |
| A prototype took each command off the wheel, and wrote the real time on its device's line | 28 to 48 ns | A line grew from 32 to 48 bytes and held four commands. Stamps had to be sorted in between waiting renewals, and a first version that didn't made returns to 50 Hz take 162 ms |
| **Stamp the tick, not the command** | Nothing | Built |

All commands of one tick would get the same stamp anyway. So a fan-out notes one byte for each link, the tick of its arrival, and the shard keeps one real time for each tick. Renewals and
changes go the same way, so nothing has to be sorted, any number can wait, and devices that don't nap gain too. That removed the line's queue, its `is_current`, and the catching up around steps.

A tick is stamped only when its commands on the real clock have all been delivered. Those are for direct devices, for devices under `hold`, for a napping device that the command makes a voter, and
for every device in a scenario with an island or with disorderly links. [Those links have since been given stamps too](untidy-links.md).

## Why it is no kinder

- A stamp is a reading of the real clock, in a turn of the shard that owns the device. It is never before the drawn arrival.
- Renewals used to count as of their drawn arrival. They now count as of their stamp, which is later.
- The lag counts the commands that it counted before, those that change something. Counting renewals too would have added many early events, and lowered its p99.
- The work that is put off still has to be done, and makes samples late if there is no time for it.

## The record takes late entries

It was told of a change at its time, and now up to a visit later. Three things depended on that:

| Was | Is |
|---|---|
| A shift between activations counted in the 4 ms in which it was told | In the 4 ms of its own time |
| An edge was forgotten when it closed, so a later answer was missed | It is kept for 3 s more, and an answer counts if its own time is before the close |
| A streak of like devices ended at each other time or order, so at an edge each device was recorded in full | Up to four streaks are open. Each keeps its followers' times, and counts equal ones together |

`commands_that_are_told_late_give_the_same_record` tells random commands around random steps at once and up to 240 ms late, and compares every row.

## Terms

A device dates a command by five clocks, and looks its ticket up among the command's rolls. Each searched the command's bytes. Neighbours ask the same, so `Terms` now remembers the last answers.
The prototype of that took renewals from 69 to between 52 and 57 ns a reading.

## What it gave

On 32 vCPUs of a Zen 3, in release builds. The second build also has the plain visit of a device, which saves work in calm and none at an edge.

| | Before | After |
|---|---|---|
| A step's p99 with 4 million devices in calm, ms | 119 | 77, and 68 once the simulator had [cores of its own](dividing-the-cores.md) |
| The worst day's loop p99 with 2 million, ms | 83 to 109 | 70 |

**Loop times from before and after don't compare the servers.** The loop no longer has the time that the simulator took to apply a command to thousands of devices in turn, or the rounding of arrivals to
every other tick. With 100,000 devices on four cores and the same control path, two runs of eight edges each gave a median p99 of 63 ms before and 60 after. Both runs before were void, and in the quieter pair both had 59.
The typical device's time went from 34 to 30 ms in that pair.

**A wrong guess:** that a command would then cost about 40 ns. It costs 120 on a busy Zen 4, 12% of the simulator, in some 400 instructions with 90 branches. A third of that time is spent waiting for memory, since the
command is the first to touch its home. The work has only moved out of the edge's first 40 ms. An edge brings three commands where calm brings one, so the 200 ms after it cost half as much again.
That is what makes a simulator late that is three quarters busy.

`stamped_commands_give_the_record_of_commands_on_the_real_clock` plays one shard both ways on a test clock, through two steps and a `hold` that begins while commands wait.
