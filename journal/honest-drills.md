# Drills that can't hide a failure

**The problem.** Three failures passed their drills. With both of a feeder's gateways dead, the drill restarted them to read storage back.
With two relays of three dead, it scored no later edge, while 17% of the devices never got a command again. And nothing compared "every feeder
has two copies" with the disks. The product had also never held more than 13 minutes of readings, and sites could be tried only on real machines.
All figures are from a shared 32-core VM at a load of 50 to 170, unless they say otherwise.

## The dead stay dead

Without the restart, at once: `two-gone-restart` left 1,976 windows stale, `both-gone` had 43,403 unreadable readings, and `for-good` 132 stale windows.
Removing the restart was not enough, because the judge took a whole but stale window for published. So that became a failure of `live`.

I first made that rule absolute, and `for-good` showed it wrong. A gateway that runs, and is cut off only from the aggregators, may be saving unheard, and then `stale` is the truth.

Readings on two dead gateways are `unreadable`, which is not live, and not `lost`, which is not safe. Two deaths are beyond the promise, and only lying about them is unsafe.

## Two false alarms

| Alarm | Cause | Now |
|---|---|---|
| Seed 328, `held_past_lease` | A `stop` of all nodes had one end, that of the slowest | Each node has its own |
| `dark-late-half`, `invented` | After the clocks went back, a device sampled the same slot again with the same values, -17 W and 49,996 mHz. The second was refused, and matched the first one's stored copy. That happened once in 86,098 refusals | The acked twin claims the copy |

## Judging claims of health

A claim is about a moment, and the disks are read at the end.

| Option | Outcome |
|---|---|
| Read all disks at each claim | Not built. It would take seconds, at twenty claims a second |
| A table of every block's holders and times | Not built. It is the size of `stored` again |
| The listed readings, whose copies already have their fsync times, and each sealed file's time of naming | Chosen. It needs no new evidence from the logs |

Where the judge can't know, it takes the copy to be there: before a disk's last damage, on a gateway that was not read, and after flipped bits. So it misses some false claims.

Before the catalogue, `both-gone` gave 131 false claims, the first 1.01 s after the deaths. Emptying one gateway four times gave 3 empty pages that were not stale. With the catalogue both gave none.

Two things went wrong on the way. A gateway with an emptied disk uses its old file names again, so the old fsync times made refilled blocks look as if they had never been gone.
The disk wrapper now notes each file's creation. And a fault from outside was taken to strike at its declared start, which made 66 true claims false in the test of a host that rejoins.

## `copied_bytes`

Counting bytes on the links would be exact, but would have to trust the product's own names for its messages to leave out live copies. All bytes fsynced, less twice one copy, would be
noisy in a drill that copies nothing. So it is counted from the disks: sealed files exactly, and logs by their rows.

## A past

A week of 100,000 devices at one window a minute has 24 million pairs of feeder and window, too many for a row each. The judge goes by files and by regions' minutes, which are 27,000 and 121,000 rows.
Every copy is still decoded whole.

The readings are a function of the seed, so each host makes its own nodes' share and nothing is sent. The coordinators adopt files that they don't know, so no catalogue has to be made beforehand.
Writing that week took 44 s, and the whole attempt 345 CPU-seconds. The cluster then took 5 s to adopt it.

The full `history-loss` and `history-restart` never became steady on the loaded machine. With 10,000 devices on 240 feeders and one window in 12 s, which is half their readings, all runs were safe and void:

| Drill | History | Copied | On one copy | Ack p99 |
|---|---|---|---|---|
| `history-loss` | 3,658 MB | 3,687 MB | 17.8 s | 922 ms |
| `history-restart` | 3,658 MB | 6.4 MB | 2.6 s | 565 ms |
| The same, with a tenth | 366 MB | 6.4 MB | 3.8 s | 573 ms |

- The drill's disk wrapper walked all files at each opening, which was harmless with ten files and would not have been with 20,000.
- Packed seat by seat, one window a minute took 7.3 bytes a reading. The store now keeps such spans as ordinary blocks: 3.8 bytes at 167 devices a feeder, and still 7.3 at 42. The judge's reader did not know them, and called every such file lost.

## The distance between sites

Each sender holds its messages in a thread of its own. The kernel's `netem` would need root, and holding at the receiver would need the sender's clock.
One way, between two nodes in one process, 1,000 messages each:

| Asked | Urgent lane: median, p99 | Bulk lane: median, p99 |
|---|---|---|
| 0 | 0.007, 0.03 ms | 0.09, 0.21 ms |
| 3 ms | 3.07, 3.20 ms | 3.20, 3.39 ms |

The thread has no timer slack, and messages that leave together stay one batch. A killed node takes its last 3 ms of messages with it, which a real link would deliver. TCP's handshake and window see no delay.

On 16 real machines in three sites, chrony kept the hosts' time 0 within 0.35 ms of each other. The drill's own bound, which assumes nothing of the two ways, was 6.3 ms. A relay on a machine
with one core was useless for timing: the network's tunnel and the relay filled it in calm.

## A third false alarm

In one run of `dark-late-half` on 4124d72e, the judge reported 2 readings lost, 1 invented and 3 wrong totals, all of one window: 633 acked, and 632 stored.

Nothing was lost. The acked and stored checksums differ by exactly one reading, seat 312's of 0 W and 49,992 mHz. Taking the 630 listed copies from the stored checksum shows that this very reading is stored.
So after the clocks went back, the device sampled the same slot again with the same values, and got an ack for both. To a gateway that is a retry. The judge counts two.
Once the tallies differed, a refused twin of seat 534 also claimed its acked twin's copy, which gave the other findings.

The judge now counts such samples once (`rig/judge/src/twins.rs`), if both are listed and were taken at least a window apart. One sample that a device settles twice still counts twice, and the one reading must still be stored.
