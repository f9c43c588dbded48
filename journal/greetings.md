# Taking turns to greet

## The problem

A device must greet a relay that has restarted: to subscribe, and to learn its new clock. In 0.2.0 all did so in the next window. In the
soak ([machines.md](machines.md#soak)), controllers were short of fresh votes 0.8 s after a relay's return, and one device reverted. The
hellos were the likely cause, which was not proved. A second without commands makes the whole fleet greet too.

The storm can be spread, since a device obeys by either relay's clock. The price is a time in which it knows only one, and most of the
work went into making that safe.

## What was built

| Where | Change | Why |
|---|---|---|
| Device | Waits for its turn, for up to 6.2 s, while it is still served (10c416f) | No event makes the fleet greet in one window |
| Device | Behind a concentrator only *scouts* keep asking often | One hello subscribes the whole concentrator |
| Device | A slow welcome hardly raises the usual round trip, and is followed by another greeting | Two slow ones in a row used to set the clock, and a loose bound stayed for 30 s |
| Concentrator | Hellos that keep coming wait 30 ms for their bundle (76f68e7) | A storm's stragglers sent a datagram every 2 ms to each relay |
| Relay | At most 400,000 welcomes a second | A welcome is five times as long as a hello, and shares its link with commands |
| Controller | Commands keep naming the clock of a relay that dies during the turns (f03011f) | A waiting device may know no other |

The servers' three hold whatever the firmware does. Naming a dead relay is safe, because both bounds on its clock rest on past readings.

## The first version was late

It took the length of the turns from the feeder's number, which a device knows without being told. So 12,000 devices on 300 feeders waited as long
as four million. It also kept only one earlier start of each relay, and a relay lent a restarted partner only the listeners that had greeted
it. The outside audit found late edges whenever relays failed one after another.

Now the welcome says how many turns there are, one for each 25,000 devices, and dead relays lose their names one at a time (02a86ec). Borrowed
lists are lent on (5a705a2). The worst edge's p99 in ms, one run each on a busy 32-core machine:

| Drill | 07ce015 | da0e388 |
|---|---|---|
| `drills/field/relay-during-turns.toml` | 540 | 60 |
| `audit/scenarios/turns-direct.toml` | 1,153 | 61 |

Fleets that small now take no turns at all, so these two rows don't show that turns are safe in a large one.

## The causes, one by one

Shorter turns would have passed the audit's small drills, and hidden these from them. So the first four were mended first, and
tried on a build that gave every fleet all 32 turns. It passed the four failing drills.

| Cause | Fix |
|---|---|
| A relay lent only the listeners that had greeted it. After two restarts in a row, a feeder whose turn had not come had no subscription | It lends what it borrowed too. The loan is 35 s, so a routine greeting falls inside it |
| A dead relay's name went 8.3 s after its death. While both of its clocks are named a device sees no cause to greet, so it could lose the second while it waited for its turn after the first. And only one earlier start was kept | No name goes until the fleet has had time to greet after every *other* relay's last change. A device has one clock of each relay, so it loses one at a time |
| A whole neighbourhood shared a turn. With its scouts switched off, nobody subscribed its concentrator for up to 7 s | Turns go by sampling phase too. Each has some of every concentrator's devices, and their hellos still come close enough to bundle |
| Turns grew with the feeder's number | They grow with the fleet |
| A controller that started after a relay's death never knew its clock | The others pass it their last readings (fd7aec4) |
| A relay noted "this feeder is mine" only when it listed its listeners, once a second. A hello between that and the feeder's move counted as a guest's, and lapsed in 3 s | Each hello sets its own expiry. 0.2.0 has this fault too |

The last showed once, as an edge of 657 ms in `spare-relay.toml`, and was found by reading the code. It has not shown in seven runs since.

| Drill, worst edge's p99 in ms | Before | 32 turns | After |
|---|---|---|---|
| `turns-direct`, 6,000 devices | 1,106 | 59 | 60 |
| `turns-concentrators`, 16,000 | 369 | 58 | 57 |
| `turns-few-powered`, 2,000 of 16,000 on | Never | 95 | 94 |
| Four relays. One is back after its feeders moved, and another dies 0.5 s later | 1,092 | 78 | 73 |
| `relay-during-turns` with 800,000 devices on 480 feeders | 518 | | 58 |
| `large/turns-new-controllers`, 800,000, before and after fd7aec4 | Never, and 69,704 reversions | | 60, and none |

Beside builds and other drills, three runs were late: `turns-few-powered` at 102 ms, `spare-relay` at 100.5, and `turns-direct` at 110, where the median
was 30 ms up as well. The first two have an edge near 90 in 0.2.0 or before the change too. Four million devices failed to become steady twice, while the
simulator got 8 and 15 cores. On a quieter machine the drill was valid, with edges up to 55.9 ms.

Three other ways were weighed and not built:

- **Name every dead clock for 35 s, and let routine greetings do the rest.** That needs no turns. But devices would hear of a spare relay 30 s late.
- **Mark dead clocks in the command.** Firmware of 0.2.0 would not see the mark. Dropping names in order works for any firmware.
- **No turn for a device without commands.** A second without a controller would again make the whole fleet greet at once.

## What is left

If all controllers restart during a large fleet's turns, the dead clocks are lost and the waiting devices greet at once. That is what
`turns-new-controllers` did before fd7aec4, and 1.5% of its devices were still without commands 2 s later. Why it took so long was not established.
A relay borrows listeners only at its start, and not when it gains a feeder.

The count of turns took a byte of the welcome's nonce, since its plaintext had no room. A relay of 0.2.0 has a random number there, and a
controller of 0.2.0 forgets a dead relay after a second. With new firmware on such servers, and relays restarted 1.5 s apart, one edge took 373 ms.
So servers are upgraded first.

## One clock after a mass boot

The last audit killed a relay 1 s after 800,000 devices had attached. A second later, when commands dropped its name, 1 to 5% of the devices refused them for 300 ms, and an
edge took 369 ms (`audit/scenarios/large/one-relay-dies.toml`). 0.2.0, which sheds fewer hellos, passed. A kill at 3 s passed too.

My guess was that devices rested for 5 s after three shed hellos. Seven quick tries while attaching took the late edges from 6 of 12 to 1. Then I printed the state of the devices that refused, and
nearly all had **the same relay's clock in both places**. Their provision listed the two relays in the other order:

- A welcome from one overwrote the clock of the other. The two are now swapped instead.
- The sixth try goes to the provision's relays, and its answer counted for the relay in that place. The round then looked complete, for up to 30 s. It no longer counts.

With all three changes, three runs of twelve edges were all under 59 ms. I did not try the last two without the first.
