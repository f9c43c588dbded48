# A drift's commands, taken as a series

## The problem

In a ramp, each of 4 million devices got about 35 changed commands a second, against 3 renewals in calm. The simulator fell a second behind. On 32 vCPUs of a Zen 5, its lag had a p99 of
1,267 and 1,075 ms, and `hear_command`, `Household::change`, `WrongWays::go_through` and `read_commands` had 22% of the machine. The ramp passed with 2 million devices, and a recorded Nordic event was void even with 60,000.

**A continuous drift now costs the simulator about 1.8 times what calm does, where it cost 2.7 times. The aim was little more than calm, and is missed** at that pace of commands.
Controllers have since come to send about a third as many in a ramp. No figure here includes that.

## How it was measured

On a Xeon, model 207, which was shared with builds at a load of 80 to 120. One binary's cost varied by a sixth between runs.

| | |
|---|---|
| **Drill** | 333,000 devices on 200 feeders in 2 regions, for 8 s on six reserved cores, under `perf`. The drift is a swing of 0.19 Hz with a period of 10 s, which brings about 30 commands a second |
| **Shard** | `drift` of `rig/simulator/src/shard/count.rs` on one reserved core: 50,000 devices, and a command every 29 ms. The builds ran side by side, three times, and changed cores each time |

## The recorded event is no stall

With 60,000 devices on six cores, the lag's p99 was 21 ms. All six shards were late from 3.7 to 5.3 s, and hardly otherwise. That is just when the frequency falls, with 36 to 44 commands a second.
The small drill kept its 2,400 feeders, so a sweep had five devices, and what is done once for a sweep weighed most: `Commands::count`, `Reader::parse`, and beginning and ending streaks. The kernel had 1.0 of the simulator's 2.4 cores, with a datagram from each of two relays for each command and concentrator.
So the cause is the same as in the ramp.

## The limit

A visit fetches its home and its watch anyway. For each device, a changed command adds one byte of its delivery and half a cache line at its fan-out. A visit with any change adds half a line for the wrong way.
That is about 4 lines for 6.5 commands, in sequence, so memory is no limit. The arithmetic is: dating by five clocks and learning three takes about 55 instructions, the appliance 35, the stamp 12 and the record 25.
At 0.1 ns each, that is 13 ns for a command, or 85 for a reading.

## What was dear

| Drill, ns a reading | Drift | Calm | Why |
|---|---|---|---|
| `hear_command`, `read_commands`, `change` | 354 | 46 | Each command checked again what it shares with the last |
| `WrongWays::go_through` | 119 | 0 | Its quick way needed the frequency not to have moved since the command's stamp. So each change walked some 30 milliseconds |
| Streaks, their sorting, and the map of shifts | 168 | 6 | Four streaks were open, and seven commands waited |
| Parsing | 7 | 0 | Six commands were kept parsed |
| The meter's `measure_span` | 23 | 0 | A frequency that had moved took the way of meters that average |

## The design

1. **A series** is up to 16 commands for one feeder that share their epoch, classes, switch and taught clocks, and count the same tickets. A device checks those once. For each command it checks the fence, works out the age, and learns,
   with the functions that `Orders::apply` uses. It only ever accepts. A command that it won't take goes through `Orders::apply`, so a planted bug that accepts too much still shows.
2. **The record counts in arrays.** Each command has its shifts by 4 ms. Streaks are gone.
3. **Each order has the latest time throughout which it was right.** Two look-ups, of the least and the most response, clear a whole series.

| Change, by its commit's subject | Its own gain |
|---|---|
| "Keep a shard's commands parsed" | Not timed alone. Parsing had 7 ns in the drill's profile |
| "Give a device its waiting commands as one series", with the row above | **Drill: from 1,362 ns a reading to 813, 905 and 938.** Calm: 502 before, and 454, 539 and 504 after. Two later alternate pairs, with the next two changes too: 1,394 and 1,363 before, and 930 and 867 after |
| The three parts of that, from the profiles | Device, appliance and counting: 522 to 254. The walk for the wrong way: 119 to none |
| "Let the rounds of a sweep share their series" | Shard: the commands' functions went from 289, 301 and 325 ns to 262, 264 and 304. The drill doesn't show it: 925 against 938, with the next row too |
| "Read a drifting frequency without a call" | Shard: sampling with the meter went from 71, 59 and 70 ns to 50, 53 and 68 |

With 60,000 devices and those changes, the recorded event's lag went from 21 ms to 5.3 in one run, which is still void.

## A burst at a ramp's start

With the series and the slower pace, `drills/ramp.toml` was still void with 4 million devices on a Zen 3, at 132 and 198 ms. A steady drift had hidden a cause, which a profile by half seconds of a twelfth of that drill showed.
In the ramp's first half second, `go_through` took 270 of 930 ns a reading, and hardly any later. Every device had been wrong for 40 ms at the step before. Its next change ended that stretch, and then walked through each millisecond of the ramp so far.
All do that within one window, which I estimate at 150 ms of 18 cores.

"Pass an order's right time in one step, after a wrong one too" took that change **from 791 to 816 ns down to 15**, in three runs of the recorder alone with 300,000 devices. No drill was run with it for this entry.

## Why it is no kinder

- `a_series_does_what_its_commands_would_one_by_one` plays a device both ways through 23 kinds of change. Taking out any one of 14 steps of the quick way fails it, or a test beside it.
  A first version of the test caught only six, since its devices were mostly in some trouble, and took no series.
- `series_change_no_reading_no_vote_and_nothing_in_the_record` plays a shard both ways through a ramp, a swing and eight faults. With the record's own tests, it fails for four of five breakages. The fifth lets a napping voter take a series.
- The same shard was played with eight seeds on the old recorder and the new. Six gave the same rows, about 600,000 pieces each. The other two showed [a bug of the old one](bugs/record-forgets-response-after-lapse.md).
- The planted bugs of the fence, the deadline, the hold and the wrong way were all still caught.

## What lost: columns

"Give a round's devices their commands in columns" dates a command for 32 devices at once in 32-bit lanes, moves their appliances likewise, and counts them together. It passed the same tests.

| ns a reading in the commands' functions | Series | Columns |
|---|---|---|
| Shard, three runs | 262, 264, 304 | 220, 222, 242 |
| Drill in calm, one run each | 61 | 74 |

It saves 50 ns at 35 commands a second, and costs 12 in calm. By those two points it draws level at about 10 a second, which is near the pace of a ramp now. It also states the dating of a command a second time. So it was reverted.

**Wrong guesses:**

- That columns would cost 50 ns. The vector loops take 43, but taking the stamps takes 40, entering and leaving 46, and the record 58. Each of those goes device by device.
- That the scalar loop would take 130 instructions for a command. Its listing has about 300.
- That sharing a series between rounds would save the 25 ns of comparing and listing its commands. In the drill it saved none. I take them for first touches of memory, and for voters, which are visited alone.

## The judge

It is no bottleneck. A drift of 40 s in 12 regions gave each shard 237,000 shifts. `nordlicht check` took 2.2 s and 375 MB for six such parts. With copies of those for the 36 parts of a full-size drill, loading took 1.4 s and 680 MB on six cores.
That patched record was not whole, so it was not judged.

## What stands in the way

| Drill in a drift, ns a reading | |
|---|---|
| Stamps, appliances and the wrong way | 131 |
| The devices' dating | 92 |
| Counting and listing | 53 |
| The kernel, beyond calm | 65 |

A drift also wakes the resting voters, whose number goes with the regions. With 200,000 devices in 12 regions, the simulator took 2,450 ns a reading, and 880 of those in the kernel. So about 1.5 cores don't shrink with the fleet.
Overruled devices, devices whose clocks drift, and commands with a held response still go one by one.
