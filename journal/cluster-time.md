# Cluster time

## The problem

A reading's identity is its window, so all nodes must agree on the time to about a millisecond, and it must never
retreat. Wall clocks step, links are delayed in one direction, and a power cut takes every monotonic clock at once.
Leases don't use this time, except as one of two bounds on epochs.

## Choices

These were reasoned and then tested in simulated time. No rival was built.

- **Bounds, not midpoints.** NTP's estimate, the middle of a round trip, is wrong by half of any one-way delay: 150 ms for
  the 300 ms that a drill may add. A round trip does prove an interval. Each node intersects those, widens them for drift, and
  moves only when it is outside the median interval. With 300 ms added one way for 2 s, a clock that is 1,000 ppm fast stays
  within 3 ms. Without the delay it stays within 1 ms, even with one coordinator an hour off (`member/clock.rs`).
- **Coordinators use the same rule among themselves.** If each steered to the middle of its round trips, any bias that they
  share, such as the time to wake, would add up ten times a second. Inside the bounds nobody moves.
- **Of an even number, the highest index is ignored.** Two coordinators that each counted themselves would drift apart for ever.
- **Not the Raft leader's clock.** An election would then be a step or a stall for every node.
- **Survivors before wall clocks.** When only the coordinators lose power, every other node still has the right time, and
  tells it when asked. A starting coordinator listens for 120 ms before it looks at its wall clock.
- **The saved mark holds the difference from the wall clock,** so a step made while the cluster ran is cancelled after a
  blackout. It also holds a time 700 ms ahead, saved every 500 ms. After a very short blackout the coordinators *wait* for that
  time. Jumping to it would leave cluster time ahead for good.
- **Of two wall clocks that disagree, the earlier,** after waiting 1 s for a third, and unless it is behind the mark. A leap
  forward can't be taken back.

## A wrong guess: that wall clocks would do after a blackout

The first design fell back on the wall clocks' median. Scenarios that step all of them while every server is off
(`audit/scenarios/dark-leap-*.toml`) broke it both ways. Set back, time resumed from the mark, 7.8 s behind the devices, and 8,221
valid readings were refused as future-dated. Set forward, the backlog never drained. A step 100 ms before the power cut did
the same, since the mark was older; a step now saves one at once.

Only devices keep time through a blackout, and their sentinels already carry it, authenticated. A relay needs the roster to check
them, so coordinators now serve it before they have the time. They can't start on a provisional time: the floor of
epochs comes from it, and an hour's leap would block leases for an hour. Devices only overrule, because their time is late by a link's delay.

`drills/field/bare-majority.toml` then passed for the wrong reason: its log showed that time had leapt with the wall clocks, by a
harmless 30 s. The wait for devices had run out during the election, because after a restart openraft names the leader that is on
its disk. The wait now starts with the first commit, and the drill leaps an hour.

At first the survivors' time rode on their heartbeats. Deterministic seeds 4010 and 12110 ended in a false activation: a
heartbeat from *before* the blackout, 1.2 s on its way, passed for a survivor's, and set the time back so far that resent readings looked
fresh. It is now an answer to the coordinator's own stamp, and counts only within 100 ms.

## When no device is heard

The wall clocks still stood if no device spoke within 2.5 s, and a network can well come back after its servers. In
`drills/field/unwitnessed-blackout.toml` the devices return 5 s late. With 0.1.0 and a leap of an hour forward, 382,430 of
906,005 readings were acked. With an hour back, 7,974 were refused and sampling stopped.

| Option | Why not, or why |
|---|---|
| Wait for devices, with no time at all | The API is dead just when operators want to look, and for good where there are no devices |
| Believe the wall clocks if they put the outage under a minute | Keeps windows punctual in the usual case, but a leap of 30 s would stay for ever |
| **Go on from the mark, tentatively, and step forward when devices are heard** | Chosen. A step forward can be made at any time, and one back never |

Only the last was built. With leaps of an hour either way, of 30 s and of nothing, every reading is acked. The price is that
the empty windows between the servers' return and the devices' are published late, by the length of the outage.

Three things had to wait for a sure time. A relay's welcome would set the devices' clocks back, and they are the only witnesses. A gateway
would refuse their readings as future-dated. And a lease: if every disk is an old backup, then so is the mark, and the
cluster's age no longer bounds the epochs that were granted. So a coordinator takes its floor again after the step.

A fourth was missed: the controller. By a time that lags, resent readings look fresh, and a controller that got its lease
before its own time was sure acted on them. Seeds 43524 and 85039 found that. In 5,000 runs with the devices returning just after the
tentative time began, 11 had a false activation, and none once controllers waited too.

At first one sure sample ended a tentative time. In the simulation a slow one left a coordinator 1.4 s behind, and with
packets held back another was 428 ms ahead. A node now waits for as good a round trip as at its start.

Silence can't be told from devices that have lost the time too, but their hellos can: a device that has had no welcome
since its boot states a round trip of 0.

## When the devices have lost power too

It seemed harmless to resume from the mark when the wall clocks had been set back and the devices had rebooted. The audit lost
22,820 acked readings that way, and 15,786 with 0.1.0. A device samples before it knows the time, and dates those readings backwards from
its first welcome, so they fell into slots of its previous boot, and were acked as duplicates. The simulation had never switched every
device off in a blackout; seed 426 does. With a leap of a year, seed 1127 then showed gateways comparing their history through the empty gap.

0.2.0 answered with a leap of 9 or 10 minutes, clear of any backlog, whenever the wall clocks were behind the mark. That misdated everything
afterwards, and missed the steps back that are smaller than the outage. `drills/field/clocks-set-back.toml` steps back by 5 s in an outage of
8 s, and 0.2.0 loses 87,715 of 682,874 acked readings. Of 200 seeds of that kind, it fails 28; seed 537 is one.

The mistake was to make a safety promise rest on choosing the time well. There are two questions, and each now has its own answer.

### Never ack what is not saved

| Option | Why not, or why |
|---|---|
| A floor in the welcome, below which a boot dates nothing | Needs new firmware, and hides the loss: the device drops those readings, where a refusal is counted |
| Gateways refuse everything from before the blackout | Simple, but also refuses the honest retries of devices that stayed on, even when every clock is right |
| Keep each reading's boot count | The header has it, but the log doesn't, and the blackout takes the gateway's memory. It needs a new format, and a compare for every reading |
| Hold the welcome back until the device's readings would be clear | Its uptime grows as fast as the time does |
| **Look a duplicate up in the log, if it is from before the gateway's start** | Chosen. It is exact, works for any firmware, and needs no word from a coordinator |

Only the last was built. A gateway's own start is the right line because a blackout restarts every gateway, and since then it has watched the time itself.
Live readings cost nothing more. A retry across a restart waits one commit longer.

A free slot needed a rule too. Marks compare identities and not values, so an owner that lacks the old reading would save the new one, and find that its copy
"agrees". It therefore waits for the comparison. No seed of 1,000 fails without that rule, and only a unit test shows it.

### Refuse as little as possible

That takes the devices' uptime. A hello seemed to have no room for it, and a longer one seemed due. But a hello's counter
only has to rise, so it can rise with the uptime. No frame changes, old relays take it, and the counter of old firmware is a lower bound by the same formula.

The uptime is added to the last saved *reading*, which gateways report, and not to the mark. The mark goes on while no reading comes, so devices that had
waited since before the blackout would condemn right clocks. And gateways go on while coordinators are off, so that even live readings could collide: a
second way to lose them, which nobody had noticed. The mark stands in only while two gateways are silent.

The longest uptime would let one stolen key move the time by 10 minutes, and the median would leave half of the fleet colliding. The top 1% is left out.

| Taken away, in 1,000 seeds of this kind | Seeds that fail | Readings refused in the others |
|---|---|---|
| Nothing | 0 | 566 |
| The look-up in the log | 9, such as 537 | |
| The uptime | 82, such as 281. All but two only for using a slot twice where that was avoidable | 66,125 |
| The gateways' report | 34, such as 1049 | |

Of those two, one showed a fault in the oracle. In the other a feeder that had kept its time was set back, sampled nothing until its next unused slot, and was still limited at the end.

At first relays listened only once they had the roster, half a second after their start. A device that has waited for 6 s greets once a second, and a feeder of those
went unheard: 3,436 readings were refused. Where the wall clocks were suspect, the extra second of listening made an edge 2.3 s after the power's return 550 ms late.
Relays now keep the last second of datagrams until they can check them, which cured both. Devices that have waited for over 30 s greet less often still,
so a group of them that booted in the same second can be missed.

In 18 drills, with steps of an hour back, 5 s back, 1 s back, nothing, 2 s and an hour forward, and the devices returning 7 s before, with and 2 s after the servers, nothing
is lost or refused. The judge had called the leaps forward not live. It counted the silence off from the last window before the leap, and so demanded
windows that cluster time had skipped. A silent moment may now have its window on either side.

A device that outlives the servers and then loses power takes unsaved readings with it, and its next boot may use their slots. No server can know, and nothing acked is touched.
The oracle objected (seed 1009627), and so did the judge, where the two readings had the same values by chance. Both now allow it.

### A wrong guess: that the longest uptime is a lower bound

"The last saved reading plus the longest uptime" was called the earliest possible time. It is that only if the device booted after the reading. The outside audit
let 9% of a fleet wait 9 s for a welcome while the rest reported, and then cut the power. No clock was touched, and cluster time leapt 8.7 s ahead, for good
(`audit/scenarios/dark-long-waiters.toml`). The docs had admitted it, but a cure for wrong clocks must not harm right ones.

| Option | Why not, or why |
|---|---|
| Believe any wall clock that is past the last reading | Gives up the steps that are smaller than the outage, as in `clocks-set-back.toml` |
| The median or the shortest uptime | The long waiters may be the only ones that are heard, since they kept their power |
| Leave out as many uptimes as seats were silent at the end | Sound, but a relay hears 65,536 at most, and a large fleet has more than that silent |
| The boot count | The log doesn't keep it |
| Ask gateways about the devices that were heard | Exact, but needs a round trip while the fleet waits |
| **Add each device's uptime to its own last reading, for a sample that all agree on** | Chosen. The sample is the 512 lowest seats, so gateways and relays report without being asked |

Only the last was built. The proof only decides whether the wall clocks are wrong. If they are, the old sum still picks the time, since it leaves the fewest readings without a slot.
It takes 25 witnesses, where before 2 liars among 25 devices could overrule right clocks. The price is that a small step back goes unnoticed if under 25 witnesses
show it, or if the gateways return late. In 2,000 seeds of this kind, refused readings rose from 56,396 to 57,972.

### Devices that are heard too late, or are too few

Two more of the audit's scenarios set the wall clocks back by an hour, and still fail (`audit/scenarios/limits/`). In `dark-late-half`, half of the fleet had been up for 6 s
longer and was heard 3 s later: 88,282 readings were refused. In `dark-survivors`, 20 devices had kept the true time: 51 were refused. Nothing acked was lost. None of these was built:

| Option | Why not |
|---|---|
| Date the refused readings again | There are fewer slots than samples |
| Step forward when the late ones are heard | Devices learn of a step only when they next greet, up to 30 s later. Until then their votes look stale, so old readings would be bought with control |
| Wait for the missing witnesses | They may be off for good. Any wait delays control for all, and the next scenario is a second longer |
| Leap 10 minutes, as 0.2.0 did | It misdates more, and can't be taken back |
| Believe the 20 | To the servers, that run is the same as one with a shorter outage and 20 stolen keys |

Three of those 2,000 seeds showed a fault that could be fixed (2089, 14025, 26425). A device whose clock was set back slept until its next unused slot, and all its chores hang on
slots. For as long as time was behind, which may be hours, it sent no retry, no hello and no vote. It now wakes in every slot, and only takes no reading. It holds back
readings whose time has not come again, which would be refused. Firmware of 0.2.0 still sleeps.

## Limits

If time resumes behind by some seconds, so many seconds of samples have no slot. A device that was out of reach, and had waited for longer than the others,
has those refused: 3,681 readings of one feeder in a drill.

The look-up needs one good copy. In seed 57369 one holder came back with an old disk and the other lost power, and a third gateway saved a misdated reading in a slot that
only the absent one had. That is two bad copies, and the seeds that misdate now take only one gateway away. A cure would tell gateways where the saved readings
end, and whether a feeder's holders have them all. That was not built.

An ack names no boot, and a mark no values. So where a slot has been used twice, an ack recorded before the blackout and replayed would settle the new reading. And a gateway
that was away, with an old reading that only it has, keeps that in place of the new one. Both need a misdated device first.

If servers and devices all lose power, no clock is left but the wall clocks, and a leap looks like a long outage. Staying behind
would misdate every reading after each true one, so they are believed. Retention by age could discount such a gap, but it would have
to be saved: the first segment after an outage takes repairs from before it, and a restart knows only each segment's bounds. That was not built.

Five seconds in which under 25 devices are heard also end in the wall clocks. Believing those few would let one stolen key set
the time. As it is, 25 could, if no honest device is heard. A hello has no proof of its age, so 25 recorded ones that tell of a long wait could too, if they are over 1% of those heard.

Nothing steers cluster time to UTC, since steering would let a stepped majority move it. A stalled disk saves no
marks, so time may resume from an older mark than it should, until devices are heard.

## A first time over a lopsided path

The outside audit restarted a relay while its messages to the coordinators took 450 ms, and theirs none. It took the middle of the round trip, which was
225 ms ahead, and every round trip agreed. Devices set their clocks by whichever relay answered last, so half of the panel's votes were dated in the future. Edges
took up to 96 ms for the rest of the drill (`audit/scenarios/misled-relay.toml`).

| Option | Outcome |
|---|---|
| Answer no hellos until the time is exact | Not built. A cluster whose coordinators are all far away would never start |
| Tell devices how exact the time is | Not built. A welcome has no room, and released firmware would ignore it |
| Ask near nodes, and move only within the coordinators' bounds | Late edges went back to 49 ms, but those at 4 and 5.5 s still took 67 and 87. The clock needs 450 ms to fall back, and the fleet had greeted meanwhile |
| **The same, and devices wait for it** | Every edge at about 50 ms |
