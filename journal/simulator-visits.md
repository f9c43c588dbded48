# A cheaper visit

## The problem

The worst day with 4 million devices didn't fit 32 vCPUs, and the simulator took two thirds of them: about 840 ns a reading in calm, and 1,200 to 1,400 in the storm.
The aim was 400. The floor is about 190: a device's arithmetic and cipher in columns, 80, and the kernel, 110.

This entry is about the visit: the firmware, the home and the record of each sample and ack. [late-devices.md](late-devices.md) is about devices in trouble.

**The aim is missed.** With these changes and [stamps](stamps.md), `fleet` with 4 million passed on Zen 3 at 670 ns. A sample still takes 985 instructions, where [an earlier count](simulator-edges.md) had 1,230, and its share of an ack 420.

## How it was measured

The machine was a Zen 4 whose other cores were compiling, and one binary's time varied twofold within minutes. So three figures are kept apart:

| | |
|---|---|
| **Instructions** | callgrind, on one shard of 10,000 devices against the stand-in servers of `shard/stage.rs`. They repeat exactly. The cipher is left out |
| **Shard** | `perf`, on the same with 100,000 devices, on a reserved core |
| **Drill** | `perf`, on small drills on four reserved cores. Single runs, which compare only roughly |

An instruction costs 0.11 to 0.15 ns in that shard, and about 0.19 in the whole fleet on Zen 3, going by its cost at 2 and 4 million.

## The design

1. **Rounds.** Sixteen homes are visited together: first their commands, then their acks, then their samples. The acks are opened in one call of the [wide cipher](cipher-for-many-keys.md).
   Alarms, sweeps and the catching up before a frame all go this way.
2. **The plain wake.** `Device::plain_wake` says whether the next wake resends nothing and doesn't vote. If so, the sample needs no `Host`. It is made of the steps that `Device::wake` uses,
   and a property test plays both against each other. What is left, such as a report or a greeting, comes back as `Chores`.
3. **One loop for neighbours.** `home/reporting.rs` measures, samples, sends, records and plans, with the concentrator and the gateway's lane looked up once. A test plays a shard with and without
   that loop, and compares the whole record and the readings' arrivals.
4. **Runs in the record.** Samples that share a feeder, a window and a step of the census are summed up first.
5. **Resting voters nap.** Thirteen voters in sixteen vote only once in eight windows, unless their meter strays from the estimate. Yet each had an alarm for every sample, which finds nothing in the cache.
   A meter has no state and the scenario is known, so the next sample is worked out beforehand. A command whose estimate has moved by over 3 mHz, or whose quota ends the rest, reaches them on the real clock.
   A test compares every vote and its time with and without.

| Change | Its own gain |
|---|---|
| Acks opened sixteen at a time | The cipher went from about 30 ns a reading to 7 (drill) |
| Rounds, with a loop each for meter, firmware, link and record | **None that I can show** beyond that |
| The plain wake | The firmware's loop went from 95 ns to 49, plus 22 for the other wakes and for planning (drill; the first run's host was a quarter slower) |
| One loop in the place of four | 943 instructions for a sample. Not counted before, so its gain is not known |
| One random draw for a sample's three noises, and a zone's frequency looked up once a round | From 943 instructions to 912 |
| Resting voters nap | Not measured. Alarms of voters should fall to about three in ten, which I estimate at 0.4 cores with 4 million |
| A window and its slot by one division, and a branch for readings at 200 ms | An ack went from 384 instructions a reading to between 343 and 373, by what else was inlined |
| A schedule that adds its interval, and divides only when that changes | About 25 instructions, from the listing |
| An appliance is told of a command at once, since commands now come with the visit | 10 bytes and one file less. No time that I can show |
| Catching up in rounds, and a flood's kept times apart from its frames | A flooding device took about 300 instructions a reading less |

## What failed

- **Three loops in the place of one** ("Split a plain visit into three loops, and catch homes up in rounds before they hear a frame"). The single loop spills about 130 values to the stack.
  Three loops, with the level frequency looked up once, took 926 instructions against 963, and 101 ns against 102 (shard). What they saved in spills went into the lists between them.
- **Specialising by a masked copy.** `if bits & MASK == 0 { work(bits & !MASK) } else { work(bits) }` compiles to one copy of `work`. The constants must be spelt out, and the other branch marked cold.
- **Building for x86-64-v3:** 919 instructions against 963. That is not worth a second copy of the loop.

## Wrong guesses

- **That memory was the limit.** Profiles showed 10 to 25 ns at the first touch of each line of a home. In a shard alone on a reserved core they mostly vanished. I take them for other programs emptying the caches.
  A C model took 34 ns to walk a home's eight lines, and 13 more than 700 instructions alone when it did both. Touching only four of the eight was no quicker. So the home was not split into hot and cold parts.
- **That I could count instructions from the source.** I expected 480 for the single loop, and it has 943. No line of it has more than 21.
- **That a build without link-time optimisation profiles like a release.** Its iterators weren't inlined, and `memmove` seemed to take 129 ns.

## What stands in the way

| Instructions a reading, in calm | |
|---|---|
| Meter, noise and appliance | 155 |
| The firmware's sample | 240 |
| Link, frame and nap | 175 |
| The sample's record | 180 |
| The loop itself, and finding its homes | 235 |
| Acks: the firmware, the record, and the rest | 190, 135, 95 |
| Commands, five for eight readings | 410 |

Scalar code has no peak left. Only columns would halve it. With the simulator's own arithmetic in vectors, I estimate 370 fewer, or 70 ns. The firmware's 840 would need a library in which every rule works on
masks over sixteen devices. A steady copy of each device's state beside the general one was tried before, for a quarter less, and states the usual sample, ack and command twice. Neither was built.
