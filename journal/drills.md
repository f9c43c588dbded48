# Playing scenarios on real processes

A drill is only worth its verdict if the faults are real, on time, and aimed at the right node. All figures here are
from a shared 32-core VM with a load average of 50 to 120, so they are noisy.

## What the language leaves open

| Question | Choice | Why |
|---|---|---|
| Does a repeating fault resolve `node` each time? | Once | Following `gateway:feeder=0` with `disk = "empty"` would wipe the old copy as soon as it became the owner, which the promises don't cover. The author would have no way to see that in the file |
| Two grid entries overlap | The later start decides, and the earlier one's `until` does nothing | Otherwise a ramp that takes over from a step would be cut off in the middle |
| A fault has no `until` | It lasts through the drain | `direct.toml` kills a gateway for good, and its readings must be acked without it |
| An entry starts after `duration_s` | An error | It could never be carried out, and nothing may be ignored |
| When does a killed node's disk change? | At the kill, not at the restart | The judge reads dead gateways' folders too. A disk that is lost must not count as a copy |
| Which law runs on an island? | Deadband 10 mHz, full at 385 mHz | It is the reference model's 8,000 MW/Hz up to 3,000 MW. The default droop has twice the gain |

## No process left behind

A paused child handles no signal and reads no pipe, and a drill that gets SIGKILL runs no cleanup. That rules out
watching a pipe and killing a process group on exit. `PR_SET_PDEATHSIG` covers both, but setting it between fork and
exec needs `unsafe`, which only the socket layer may have. So each child starts as `nordlicht tethered`, sets the
signal, checks that its parent still lives, and execs the role. Role code knows nothing of it. The test kills a drill
while a relay is paused. The kernel ties the signal to the spawning *thread*, so only the main thread starts processes.

## Finding a node while the aggregators are down

Asking the API when the fault is due would be late, or unanswered. The drill keeps a view from every aggregator, and
polls twenty times a second only in the second before it needs one, because the servers' CPU time pays for each
answer. Of several views the highest map version and epoch win, so a cut-off aggregator can't mislead it. Leases and
the Raft leader also come from the coordinators' witness lines. Placement has no second source: if it moves while no
aggregator runs, `gateway:feeder=N` names the last known owner. In `pause.toml` on three loopback hosts, 24 of the 25
logged starts and ends were within 1 ms of their time, and one was 6 ms late.

## Several machines

One machine is the same code with a crew of one, so every ordinary drill tests the phases that hosts go through.

- **Clocks.** A probe bounds the offset from both sides, whatever the two ways took. Averaging round trips would give
  a better estimate and no bound. The bounds come from the start and the end, since a flood in between slows every
  probe. A test with 100 ppm of drift showed that the last bounds, then taken over 2 s, could be older than the drill's last
  events; they are now taken over half a second. On loopback the bound was 10 to 18 µs.
- **Reading back.** The first plan was to fetch all blocks to the first host. But the judge needs each simulator's
  list of readings while it reads storage, and hosts exchange no records. Copying the logs out is no better: at 3 bytes
  a reading and two copies, 30 s of the whole fleet is 3.6 GB. So each simulator's host reads its own feeders through
  the API, and the tables are joined afterwards. The price is that a dead gateway's disk is not read.
- **Names.** The machine that prepares a drill often can't resolve the hosts' names, so it ships keys and no addresses.
  Each host makes the same configs from them.

## The island

The model matches ten rows of the reference table within 5 mHz. With the real cluster in the loop and 50,000 devices,
`island.toml` had a nadir of 49.917 Hz, between the table's 49.921 for 60 ms of delay and 49.914 for 100 ms. With
`extra_delay_ms = 450` it swung from 49.178 to 50.560 Hz, where the table has a nadir of 49.205 for 500 ms. Both runs
were void, with the simulator 15 and 33 ms late at p99.

## Recordings

Three operators' files (Great Britain, Finland and France) replay to their published minimum and maximum. Of 137
rewritten variants of them, 106 gave the same trace, 9 had a value blanked and gave a gap, and 22 were refused with
their cause: a value such as `inf` or `#DIV/0!`, or no data at all.

`01/02/2024` looked like a reason to ask for a format, and mostly isn't one. Only the spacing of rows matters, so the
order matters only where the date changes, and then usually just one order makes the rows follow on. My first test for
the ambiguous case failed because both readings of its dates happened to be 61 days apart. The first rule for finding
the frequency column counted only cells that were numbers, so a single trailer, `Mean;49,95`, turned the time column
into a second candidate.

## A fault that healed itself

Random seed 99 was judged unsafe: a gateway's log held thousands of readings twice. The fault was the drill's. A
repeating `kill` with `disk = "corrupt"` drew the same bits at each turn, so the second turn flipped them back and
revived blocks that the gateway had already fetched again. Each turn now draws its own.

## The first runs

The first full `steady.toml` was safe and void: the simulator had put 100,000 devices on one thread, fell 24 s behind,
and resends kept it there. `direct.toml` was void whenever it shared its cores, although they were 64% idle: one
command is 80,000 datagrams, and it is the burst that counts. Raising the drill's priority did nothing, since the
kernel's autogroups share time between login shells first.

## What many drills found

| Set | Devices | Runs | Passed | Void | Failed |
|---|---|---|---|---|---|
| Random seeds 1 to 124 | 6,000 or 8,000 | 124 | 76 | 45 | 3 |
| Random seeds 201 to 290, on later code | 4,000 | 90 | 65 | 24 | 1 |
| One cut: role × peer × direction, lost or delayed | 6,000 | 156 | see below | see below | 0 |
| Lying meters | 6,000 | 8 | see below | see below | 2 |

The last two sets together had 91 passes and 71 voids. Five or six drills shared 12 busy cores, which explains the voids,
and a void run says nothing about speed. Every void run was safe and live.

The three failures of the first set were seed 99 above, seed 43 (103 ms under a flood on direct access) and seed 68,
where the small step at the end of a swing was answered after 272 ms. The one of the second set was the machine's own
disk filling up. The lying meters found a false activation that the generator can't reach, since it keeps liars to a
small share: one feeder on fibre with 47% of a region's meters. They are a minority, but their readings arrive first.
That scenario is `drills/loud-liar.toml`.

Thirty-two corner cases, such as faults at time 0 or without an end, every node dead for good and clusters
of one, were all safe and live. A fleet of three devices was late, at 114 ms.
