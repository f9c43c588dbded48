# Floods without their mark

## The problem

[The kernel drops marked repeats](marked-repeats.md), but a network may clear the mark. Ninefold unmarked replays had left 37 to 79% of live readings on time at a load of 70%. A retry should cost a small part of a new reading.

Figures are from 6 cores of a shared Xeon (model 207). Two gateways had 200,000 devices each, and every device sent eight replays and a join for each reading. A rule of `nft` cleared the mark.
One gateway of each build ran in the same drill, and the two then changed places.

**A replay took 21 ns, and a new reading 164.** A gateway with time to spare sent every replay through the sieve, and then asked the ledger, which searched for the replay's span. A busy one dropped every old frame unseen, and so also the retries of lost readings.

**The roofline** is the kernel's copy, 5.5 ns a frame here. A program in the kernel could look at each frame, but its time would only move to the interrupt.

## What each change gained

| ns for each live reading | Before | After |
|---|---|---|
| The sieve and the ledger. A feeder in a flood now tests each frame's bit first, through a table of the last 100 windows | 101, 110 | 41, 43 |
| A route's addresses, which were copied in ways that stall, and its sealing | 18.5, 18.6 | 8.8, 9.3 |
| Splitting datagrams. A frame's kind and feeder are compared as one number | 14.3, 15.6 | 13.9, 13.5 |
| The kernel's copy | 42, 39 | 44, 41 |
| The whole gateway, with [the other changes](overlapping-the-cipher.md) of that build | 422, 444 | 338, 357 |

So a replay now takes about 11 ns, which is 7% of a new reading and twice the roofline.

**The first loop took 5.6 ns a frame, and this one 3.6.** It wrote each place to the list, and advanced by whether the frame was kept. So each store's address waited for a cold word of the ledger. Now 64 frames make one mask.

## Which old frames are looked for

| The gateway | A frame whose slot is taken | An old frame whose slot is free |
|---|---|---|
| Has just rested | Shed, but for one in 16 live readings | Taken |
| Is busy, for the first old frame for each live reading of a commit | The same | Taken, up to one in 16 live readings. It was shed before |
| Is busy, beyond those | Shed by its time alone, as before | The same. Its device sends it again |

No live reading is shed in any of these. A saved reading whose ack was lost is in the summaries of the next acks, and a longer backlog comes in batches, which this doesn't touch.

**A wrong guess:** that the ledger's test is cheap enough to replace the test of the time. A flood from beyond the horizon has no bits, and each of its frames would have been opened and refused.
And the test of the time is cheaper still, which decides at saturation.

I then shed by time only once a gateway had been behind for 200 ms ("Shed a flood's replays by their bit in the ledger, before the sieve"). With 820,000 devices on one core, its worst second had 60 and 58% on time, where 33c32d6f had 93 and 81.
Acks were no later, so I take it that the sockets overflow long before those 200 ms. The lack of a rest shows it sooner.

## On a full core

This is the bench of `drills/overload/floods`: three gateways on one core, 800,000 devices, and nine replays for each reading. The builds took turns, and the time ran out before 33c32d6f's third.
The load in calm shows how much the machine's speed varied. The new build has other changes to the gateway too.

| Build | Load in calm, % | Worst second on time, %: the mark cleared | Replays mixed among the readings |
|---|---|---|---|
| 33c32d6f | 67, 73 | 100, 88.2 | 97.3, 85.2 |
| New | 64, 56, 56 | 99.9, 95.6, 100 | 100, 96.4, 87.7 |

**So the aim of 99% is still missed in three trials of six, and a gain on a full core is not shown beyond the noise.** A gateway without rest sheds most replays by their time, as it did before.

## What stands in the way

The kernel's copy is half of a replay, and nine of them take a third of what a new reading does. A join that gets a route takes about 100 ns, for deriving its key and two calls of the cipher. A gateway that is behind sheds joins at a glance.
A direct device's replay costs a whole datagram, and nothing here helps with that.
