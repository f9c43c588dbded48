# The last wrong orders

[Feed-forward steering](feed-forward.md) left three known issues and an untraced overload in the heatwave. In each, the controller guessed something that a device knows.
The hello had three spare bits, so it keeps its length. Figures are of the steering model unless they say otherwise.

| Case | Before | After |
|---|---|---|
| Demand rises as readings begin to be lost | Over the limit for 2.8 s, and seen after up to 6.5 | Under 2 s, in 320 variants |
| 93% of a relieved feeder's batteries get commands again | -260% of the limit. -164% with 90%, on real processes | 97% |
| Demand steps from 20 to 80% against a push, and devices wait 1 s | 35%, or -94% with outdated baselines | 97%, or 80% |
| The same to 200% | -74 to -97% | 95%, or 87% |
| A feeder's relays can't hear each other, on real processes | A feeder at 75% is curtailed to 21% | Left alone |

## Devices that are not heard

A device said that it lacked acks after 3 s without *any*, and then greeted every 3.2 s. Now it is unheard once its readings of the last second have no verdict, and it greets when its baseline changes.

| Attempt | Outcome |
|---|---|
| Send the change since the last acked reading, and add it to the load | On paper. It counts twice where readings are heard and only acks are late, as behind a slow disk |
| Every device greets on every change | On paper. Hellos would cost as much in calm as in a storm |
| Greet on a change, and wait for the load to drop the device | 2.2 s. A load kept a reading for 2 s, which is all that an overload may last. It is now 1.7 s, and hellos override a load whose age shows that it is stale, or that has stopped coming |
| Take those that tell for the mean of the unheard | On paper. The changed tell first, so one large site would count almost twice. Their word is now a change only as far as the sum of all hellos bears it out |
| Four quick hellos, and then one in 5 s | Waves of 5.5% in 5.3 s left a feeder over for 2.3 to 2.7 s |
| One in 1.6 s, which is twice a storm's rate | 1.0 to 2.3 s |
| That, for a change of 2% in place of 5% | 2.2 s at worst. Not kept |
| That, at every second window in place of every fourth | 3.1 s, as the allowance is gone sooner. Kept only for the first hello, whose worst phase gave 2.1 s |
| Quick devices stand in for unheard slow ones, after each rise | 1.9 s. The order had fallen from 91 to 82% as the heat pumps' lack went out of sight |

Two mistakes were mine. The model greeted sooner than the firmware, and hid the worst phase. And on real processes the overload still lasted 4.8 s: a routine hello in the first second had told the new baseline
without saying "unheard", so the device owed nothing and the controller ignored it. Such a hello now settles no recent change.

## The heatwave

A twentieth of `drills/heatwave.toml` passes on four cores with the old code, and is over a limit for 0.6 s. With all gateways pinned to one core beside 24 busy loops, it showed what the void runs had: a feeder 10% over at 13.3 s, for 2.8 s.
The answer to the frequency had hidden the overload. When it ended, the feeder got the relief for an old trough of its demand, and rose to 118%.

Starved gateways ack a backlog all the while, so by the old rule no device lacked acks, and none told its demand. That cause is from the trace of true power and from the code. The controller's inputs were not logged.

| Busy loops | Longest overload before | With the first version of the new rule |
|---|---|---|
| 16 | 2.0 s | 1.4 s |
| 24 | 2.8 s | 1.8 s |

These four runs were void, with the simulator 22 to 68 ms late at p99. That is little beside seconds, but they are no pass.
With the final rule, 24 loops gave 1.0 s. That run was void too, and left 577,000 readings unacked. The full heatwave has not been played since.

## Devices that return

| Option | Outcome |
|---|---|
| Every device that was without commands needs a new ticket, or claims nothing meanwhile | On paper. After an outage the whole fleet would greet at once, and answer the frequency a round later |
| It ramps in over a second | On paper. With late loads it overshoots all the same |
| **Only if its first command asks relief of its feeder** | A push is sized for all who are counted, so it needs no wait. Relief returns about 0.6 s later |

The hello says "joining", and the census keeps a running total of such claims. A sum of those now joining would miss a device that drops out twice between two hellos.
Loads show the device later than the census does, so it is now missed only after the load's own age.
Devices that were offline vote before they are counted. With loads 0.5 s late, their feeder is then between 81 and 118%, and over its limit for under 0.5 s.

A drill with overloads through a blackout found a fault that the model could not: 7 s after the return, 299 of 12,000 devices fell to their defaults. A claim that owed a hello moved that hello to the claim's own time.
The simulator dates claims just after the sample, so the hello was never due, and the one short ticket ran out. A claim now only brings a hello forward, and that drill passes.

## Devices that wait

The sketch was to use the hello's delay. But that is the time to two thirds of an order, so a lag of 2 s and a dead time of 2 s look alike, and they need opposite treatment: a higher order speeds the first, and only makes the second overshoot.
So two bits state the wait. With those bands alone, devices that wait 1.4 s were taken for 2 s, and a ramp left them over the limit for 5.9 s. The census now bounds each wait by the delay too, and keeps each band's mean.

Half of this issue was not about waiting. Outdated baselines doubled the excess, in case the demand was still rising, which after a large step is a large overshoot. That advance is now at most a tenth of the limit.
The patience for devices that have not begun stays, since it is all that protects a feeder whose devices don't state their wait.

## Devices that count twice

When two returns are added, the baselines were added too, and a load with half of the seats passed for that of a new gateway. So the demand doubled. That happened while relays were parted, and for up to 30 s after both lost their memory.
The old cases looked only for overloads. The sum now sizes only the push.

A second reading found the opposite fault in that. If each relay has devices that the other lacks, the fuller return is too small, and all obey an order that was sized for a part: with 40 of 60 devices
in each return, relief held a feeder at 70% of its limit. The load has each device once, so its obeying headroom now counts, up to the sum. The case is `counted-short-curtails-feeder`.

## Devices that have yet to greet

The outside check's plan `newcomers` took a feeder to 120% of its limit for 0.4 s, half a second after a power cut of all servers had ended. The first commands counted about 25, and then 60, of its 81 devices, and no load had come.
The others' demand passed for room. The model had always let all devices greet at once. With 30% greeting first, it reached 153%.

| Option | Outcome |
|---|---|
| No push until a load comes | On paper. Gateways may stay away, and the whole fleet would give no response meanwhile |
| Always leave room for enrolled devices that have not greeted | On paper. Devices that are off would cost their feeder's reserve for good |
| **The same for 3.6 s,** in which every running device greets | Under the limit. It calls for no relief, and costs only where a controller has just started |

The first version ended as soon as all enrolled devices were counted, and the same plan then reached 135%. The demand had been judged by half of them, and a new gateway's loads have no baselines to correct it.
Bounding every new controller's push by the hellos dented the reserve in a rolling restart, where hellos are old. So the 3.6 s now run in full, but only if the first count lacks devices.
A feeder with devices that are off can still show that dent, if a controller takes over just after its start.

## Meters that read every second or two

Real agents with meters of 2 s had given a dispatch 31% and a relief 65% too strong as their readings were lost. The model's slow meters didn't vote, but read five times a second, so it had shown nothing.
With true gaps, and half of each feeder's devices slow, it was worse than known: orders were wrong in calm too.

| Gap between readings | Dispatch in calm | As readings are lost | Relief, in % of the limit, in calm | As readings are lost |
|---|---|---|---|---|
| 1 s | Right | 9% off | Right | 7 |
| 1.5 s | Right | 99% | Right | 20 |
| 2 s | 11% | 91% | 9 | 73 |
| 2.5 s | 18% | 99% | 14 | 74 |

All are now within 0.4%. There were two causes.

**A load drops a device after 1.7 s, and only a hello then showed that it ran.** A slow meter can't miss an ack before it has had another reading.

| Option | Outcome |
|---|---|
| Await every slow meter for 4.3 s | On paper. The common meters of 1 s would be missed 1.4 s later than they need be |
| The load counts the devices that fell silent lately, and the census the slower meters | 15% off. Voters tell that they are unheard only after 3 s, and sums can't tell them from slow meters that are off |
| **The headroom report names the meter,** so the gateway knows of each seat when it is overdue | Right. It costs nothing for a device that is heard |

**Unheard devices were set against the load by their means.** With a twentieth of the devices feeding in much, those that told first took a feeder to between 0 and 165% of its limit, though no demand had changed.
Slow meters tell one after another, and some are always missing from the load, so the two sets never agree.

| Option | Outcome |
|---|---|
| Keep the estimate between the gateway's last sum and that of all hellos | Up to 75% of the limit off, since hellos may be 20 s old. It also delayed a true overload |
| A hello tells its change since the last acked reading | On paper. A resent backlog changes what the gateway has, so it would count twice |
| **A hello says if it has nothing new,** and is then left out | Right while demands stand still. Those that have changed still go by means, as before |

## A former gateway's loads

The outside check found a feeder at 66% of its limit for 0.8 s, 1.9 s after it had changed its gateway, and just after half of its links had blinked. The former owner sent loads all through its handover.
By then they had every device silent, and they replaced the new owner's. It now sends none once its devices have left. That cause is from the record and the code, since the controller's inputs are not logged.

## What no design can do

- **Relieve before devices act.** Until a device's wait is over, its power is the same under every order. If all wait `w`, an overload lasts at least `w` and a round trip.
- **Tell an unstated wait from weakness.** For `w` seconds, a device that waits and one that gives nothing send the same readings. The second needs the others to give more within 2 s, and the first then adds its own on top.
- **Count a device that has never greeted.** It has no seat, so it sends nothing, whether it draws 11 kW or is still in its box. Any allowance for it curtails the second feeder, and none protects the first.

## Cost

- In 10,000 random regions, 33 overloads outlast their bound, by up to 0.9 s. It was 20. Five of the 33 are there because the bound for lost readings fell from 5 to 2.4 s. The capped advance is the likely cause of the rest.
- In a storm, relays get up to twice the hellos, and devices whose acks are over 3 s behind now greet like those that have none. Calm is unchanged.
- Firmware has two more rules.
