# Devices that are overloaded, fast or unacked

## The problem

A device in trouble cost the simulator two to three times as much as a calm one. So any stall fed itself: late acks made the simulator busier, which starved the gateways. Twenty seconds after the worst day's last
fault it still took 22 cores, where calm took 14. The methods are those of [simulator-visits.md](simulator-visits.md).

| State | What the profile showed (drill, ns a reading) |
|---|---|
| Overloaded, at 50 ms | 144 for a new claim before each sample, and 30 for backlogs that moved out of the home and back with every ack |
| No acks | 1,970 outside the kernel with 100,000 devices, against 620 in calm with 167,000. After 3 s every wake was an alarm. Each window walked the backlog, and worked out whether to greet |
| Late acks, or waiting for credit | In a fleet that couldn't start, `tend_backlog` was the largest function, at 1.7 times the plain loop |

## What changed

**A claim only when it matters.** A baseline means something to the firmware only where it crosses 5% of a stated one, and when a report or hello states it. `Device::like_baselines_w` gives the range between
those steps. The home claims when it leaves the range, and before anything that may state it. Claims went from 144 ns to 40, in a fleet with a twelfth of voters, which always claim.

The test against the general way then found a report that went one window later. Its wait was counted from the time of the claim, so a claim before each sample had shortened it again and again. It is now counted from the next slot that can
send the report. For firmware, a changed report may go up to a window sooner than it did, and still never within 5 s of the last.

A stall in that test showed a second difference. A device that lacks acks puts its report off by up to five windows, and each claim brings the report of a change forward again. A home that didn't claim
reported later, which spread the reports of an overloaded feeder. So the range is now empty while a claim would move the report. The test then agreed at all 18 times that were tried for the stall.

**A backlog stays outside** until 16 readings in a row would have fitted inside.

**A device without acks rests between its turns.** Its greetings come once in 16 windows, at a turn that follows from its seat. So `seek` returns at once in the others, and `is_quiet_until` holds for them, until the first trial of
the direct way at 8 s. Before and after, 300 random histories gave the same 668,752 frames. The walk of the backlog went from 181 ns to 26, and commands on the real clock left the profile.

**Waiting costs no walk.** `retry` returns at once while the credit is 0, or no later reading has a verdict. A summary works out no prints for settled readings, unless it teaches the fingerprint of those that have left.

**Late devices stay plain.** The plain wake covers late and missing acks, and gives back a join or a greeting as a chore. A route that names the same gateway no longer sends the next reading the general way.

| Instructions a reading, without any ack | Sample and record | Backlog, seeking and planning |
|---|---|---|
| With rests only | 1,260 | 490 |
| Plain too | 1,013 | 330 |

A calm device takes 943, and 420 for its acks. A join every second window adds about 500 with its sealing and bundling, which the protocol asks for.

**My plain loop had a cliff.** It refused samples that were over 200 ms late, so a shard that was so late got dearer, and stayed late. [dividing-the-cores.md](dividing-the-cores.md) has how that was found.

## What is left

- Each route that answers a join is a visit on the real clock. It could wait in the mailbox, as acks do, unless it names relays.
- After 8 s without any ack, and once commands stop, every wake is an alarm again.
- No change here was timed alone at full size.
