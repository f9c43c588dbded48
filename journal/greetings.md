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

## What is left

The count of turns took a byte of the welcome's nonce, since its plaintext had no room. A relay of 0.2.0 has a random number there, and a
controller of 0.2.0 forgets a dead relay after a second. With new firmware on such servers, and relays restarted 1.5 s apart, one edge took 373 ms.
So servers are upgraded first.
