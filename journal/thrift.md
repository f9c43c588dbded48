# Lists in place, and fewer repeats for direct devices

## The problem

A direct device got 6.3 commands a second in calm, nearly all of them renewals that said nothing, and `sendmmsg` was most of a relay. After a fault, every hello made a relay list, sort and merge a whole region's listeners again: up to 46 ms for 60,000, every 130 ms, partly under the lock that commands need.

The roofline: a hold of 2 s needs 0.5 renewals a second. Firmware greets after 900 ms without a command, and renewals are 315 ms apart, so the least that keeps it quiet is 1.6.

## Lists

The reception now tells the dispatch of each listener that comes, goes or changes its group, and the dispatch moves that one. A command keeps the lists with which it began, so the first change to a list in use copies it. That is a `memcpy` of 40 bytes a listener, at most once for each command.

| Option | Outcome |
|---|---|
| Listing less often | The tester's prototype. A stale list left devices to a relay that had gone, and one step never came |
| Lists that change under a command, with holes | Not built. A listener that changes its group could miss a step |
| A sorted list for each feeder | Not built. After a fault every feeder changes in every round |

A borrowed device is now a second copy, since its lender sends it everything. The prototype did that for all borrowed devices. But a relay that has only restarted is still left half of them, so the lender's own listing decides.

## What may be left out

[Renewals by turns](direct-devices.md#renewals-by-turns) were given up because [a mute relay delayed new bounds](bugs/mute-relay-loses-renewals.md). So the saving now goes by what a command says. Anything new comes from both relays, and only a repeat is saved on.

| Option | Commands a second in calm | Outcome |
|---|---|---|
| No second copies at all (prototype) | 3.3 | Not built. A relay that dies at a step or in a swing would make half of the devices late |
| Every second renewal for all, and one for each hello (prototype) | 1.9 | Not built. By arithmetic, a link that loses 5% would greet over twice as often |
| Every second renewal, from the two relays in turn | 1.6 | Not built. The relays have no shared count, and out of step they leave gaps of 1.26 s |
| **By the device's habit of greeting** | 1.8 to 2.9 | Built |

A relay can't see a lost command. It sees the greeting that follows, and hellos that tell of a lost hello. So a device has an allowance of one greeting in 16 out of turn, and gets more copies while it is beyond that. No firmware changes.

Real firmware and relays in virtual time, 60 devices for 20 minutes on links of 16 ms (`tests/overload/lossy.rs`). Without the saving each gets 6.3 commands a second. None reverted.

| Loss each way | Commands a second | More hellos |
|---|---|---|
| 0.05%, a fibre | 1.8 | 3% |
| 0.2%, a cable | 2.2 | 7% |
| 1% | 4.1 | 8% |
| 5% | 6.0 | 5% |
| 10% | 6.3 | 2% |

**The aim was no more greetings at all, and that is missed on quick links.** It can't be met with half the renewals, since one loss then passes the 900 ms. Slow links keep every renewal.

The same with one relay that fails 30 s after the start, 150 times for each cell. **No device reverted in any of them, with the saving or without.** Hellos of a device in the 20 s that follow, with and without:

| The relay is | 0.2% loss | 1% | 5% |
|---|---|---|---|
| Dead, and the controller says so after 70 ms | 7.7, 7.6 | 7.8, 7.6 | 8.4, 8.0 |
| Mute towards devices | 11.5, 7.6 | 11.3, 7.6 | 10.5, 8.0 |
| Answering hellos, while its commands expire on the way | 5.3, 2.0 | 5.6, 2.1 | 6.2, 2.5 |

What is given up:

- In the last two faults a device has three or four chances in its hold where it had six.
- With half the renewals, a hold outlasts an outage of 1.26 s, not 1.58, and a takeover of over 270 ms makes some devices greet.
- A new ticket can count 315 ms later.

### Wrong guesses

- **A device's start says something about its link.** With every lost hello counted, a drill gave 4.5 commands a second: devices boot while the cluster does, and 88% then stayed suspect for minutes. The test in virtual time had no such start. The first run of hellos no longer counts, and a new partner clears the slate.
- **Two seconds of greeting are soon enough to send everything.** Beside the relay whose commands expire, at 5% loss, devices then reverted in 5 runs of 150. Now a second hello is enough.
- **One feeder's hellos show a mute partner in time.** Neighbours greet together, so a feeder has none for 2 s. The misses of all feeders are now pooled.

## A step at a relay that can't keep up

Its second copies were due 12 ms after the first, and so went before the correction that follows most steps. In the test of 60,000 listeners at 1.5 µs a copy, the correction reaches its last first-copy device after:

| Rule | ms |
|---|---|
| Deadlines alone | 119 |
| Second copies wait while any first copy is overdue | 95 |
| **They wait once a step's first copies have taken 36 ms** | 85 |

The second copies end after 142 ms under each.

## Measured

Drills on a shared EPYC VM, alternately with a3ccbe98, over 14 s from second 21. The host withheld 6 to 80 CPU-seconds a run. a3ccbe98 is a release build. The other has no LTO, which makes its code dearer, and lacks the rule on a second hello.

| | Commands a device and second | Their bytes, with IP | Relays, µs a reading | Gateways | All servers |
|---|---|---|---|---|---|
| 24,000 in calm, a3ccbe98 | 6.5, 6.3 | 1,710, 1,660 | 9.5, 9.4 | 4.7, 4.9 | 15.7, 16.2 |
| Now | 2.7, 2.9 | 710, 780 | 4.6, 5.0 | 6.2, 6.3 | 13.1, 13.5 |
| 10,000 on a recorded Nordic grid, a3ccbe98 | 9.3, 8.8 | 2,450, 2,300 | 13.5, 12.6 | 4.8, 4.6 | 21.9, 20.6 |
| Now, both void by a lag of 6 and 8 ms | 5.5, 5.2 | 1,450, 1,360 | 10.2, 8.7 | 8.1, 7.2 | 24.1, 21.1 |

With 10,000 in calm it was 2.0 commands a second. Why 24,000 get more was not traced.

**All three targets are missed.**

| Target | Measured | What stands in the way |
|---|---|---|
| Half of the servers' time for a reading | Relays take half. All servers take 0.83, and on the recorded grid no less than before | The other roles were 40% of a3ccbe98's time, and two thirds of a gateway's is one `recvmmsg` for each reading and one send for each ack |
| 30,000 devices for each surviving relay core | Steps of 88 to 168 ms after the loss, and up to 210 in two more runs. A swing lagged by 132 to 172. No device reverted | A copy took about 2.6 µs there, so the first copies alone need 78 ms. The tester's quieter machine took 0.5 to 1.1 |
| `direct-large` passes | On 32 cores of a Zen 3: valid and late, with steps of 139 to 226 ms, and acks 26 s late after the loss | Over loopback, a copy costs its sender and the simulator about 14 µs together. So 160,000 first copies need all 32 cores for 70 ms, beside a calm load of 17 cores |

The second row had 3,000 simulated devices, each standing for 20 listeners whose copies went through AF_XDP into a veth. So it lacks the others' hellos and votes. It and the third came before the rule on slow steps, whose gain only the test above shows.
