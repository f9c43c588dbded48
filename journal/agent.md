# The agent

No appliance that people own could join: it needed new firmware. The agent runs the device library in the home, and speaks SunSpec or MQTT.

## Meters that refresh once a second

| Option | Verdict |
|---|---|
| Repeat the value in each window | It invents four readings in five |
| The reserved slow reading, which covers several windows | Not built. The pace would have to enter the stored blocks, the totals and the recount, and a window's revision would no longer be its own readings |
| An ordinary reading, only where the meter has refreshed | Chosen. No frame or stored format changes, and no work is added for a reading |

A window's coverage is then true, but it reads 20% for a healthy fleet. A gateway's load already counts the distinct devices of the last 1.7 s, and a relay's register knows which
claims are slow. Both now go into the nodes' reports, and give a region's `heard_coverage` and `slow_devices`. Taking the first from the loads in the aggregator was the first idea,
but aggregators pass those on unread. The two new figures have no history. A window's watts had only a fifth of such a device, until [carried readings](carried-readings.md).

## Devices that obey and don't vote

Ten batteries with meters of 1 s, beside 20 quick meters, got the right reserve, dispatch and relief in calm. Two things were wrong all the same.

**Lost readings doubled orders.** Only votes showed that an unheard device still obeys. With the gateways cut off, the reserve fell from 22 to 2 kW while all obeyed. In the steering's model, with half of the devices slow,
a dispatch was given twice. It was also doubled when the quick half went unheard, since the slow ones that were heard were taken for the voters.

| Option | Verdict |
|---|---|
| Let slow meters vote | Their frequency is up to a second old, and counts against a step |
| Take all that claim a delay over 100 ms for non-voters | Native heat pumps and chargers do too, and they vote |
| Count non-voters as running while they have a ticket | A home that goes dark would stay in the reserve for a minute |
| The claim says `abstains`, and such a device runs while it is heard or its hello says that it lacks acks | Chosen. It takes the delay's top bit, and changes nothing for other devices |

That passed in the model, but real agents still gave twice the dispatch for 2 s, since they greeted only 3 to 6 s into the outage. They now greet as for a changed baseline. In one run each, meters of 1 s then stayed
within 1%. Meters of 2 s gave 31% too much of a dispatch and 65% too much relief, each in one sample of 0.5 s. [That has ended](wrong-orders.md#meters-that-read-every-second-or-two).

**A dispatch that was met showed as missed,** since `asked_w` has all of it and `delivered_w` a fifth. Weighting a slow reading five times would be right only in the mean, and each window is judged. So the controller
names their part of the reserve, and that part of a dispatch may lack. The price is that their real miss shows only as `UNCONFIRMED`. The controller's loads have their whole delivery, and could judge it.

## What counts as a new value

A configured refresh time was the first idea. Set too short, it invents readings, and it never notices a frozen meter. So a poll counts only if some register of the meter's model has changed.
A sample votes only if the one before it is under 250 ms old, since that is the only bound on its age. `Host::may_vote` and `Host::can_follow` are constants for every other host.

## Writes

- Each write first reads the control model, which costs a round trip. In return, nothing about the scale factor, mode or timer is remembered, so nothing can be out of date.
- The timer is 3 s. One of 2 s, counted in whole seconds, could end before a renewal after 1 s.
- Model 124 sets the battery's power, and the meter shows the inverter's. With solar strings the two differ by an unknown amount, so such hybrids only report. Reading model 160 would lift that.
- The `sunspec` crate neither scales nor finds "not implemented" in mandatory points, so only its offsets would have been used. The agent has a table of its own, and the test inverter is laid out from `pysunspec2`'s definitions, which checks it.

## The boot count

It is the higher of the saved count plus one, and the seconds since 2026. The file alone repeats nonces when an SD card is restored, and the clock alone when a computer has no battery.

## Real register dumps

Nine dumps from SolarNetwork's `nifty-sunspec` were served by `pymodbus` 3.17, and read by `--probe` and by `pysunspec2` 1.3.7. Every value that the probe printed agreed.

| Dump | Both read | Steering |
|---|---|---|
| Fronius IG+ | 45 W, 60.00 Hz, rated 11,400 W | By 123 |
| Fronius Symo | 70 W, 50.05 Hz, rated 3,000 W | By 123 |
| SolarEdge, three | 0, 24,767 and 2,490 W, at 59.99, 59.99 and 60.00 Hz | No control model |
| SMA, two | 14,470 W at 49.95 Hz, and 11,860 W at 49.96 Hz | 123 has no timer |
| OutBack | 0 W, 60.000 Hz, 100% | 704 has no timer |
| A synthetic 802 | 87.3% | It has no frequency, so it can't be a device. The agent doesn't read its DC power |

Only two of nine can be steered safely, and the one real 704 is not among them, which was not expected.

## Cost

`audit/agent/run target/release/nordlicht --measure` runs one agent with six appliances on loopback. These are three runs on four cores of an AMD EPYC, built with 16 codegen units.

| What | Figure |
|---|---|
| Peak resident memory | 12.7 MB in two runs, of which 1.8 MB are its own. The rest are pages of the program's file, which the kernel can drop. Those have been up to 15 MB |
| Processor | 1.4 to 1.6% of a core |
| From a command to the first Modbus request, in two runs | 0.5 ms at the median, and 21 ms at most |
| From a command to the write that enables the setpoint | 7 to 8 ms at the median, and 23 ms at most. That includes two answers of the Python inverter |

At first the aim of 20 MB was met in one run of three: 20.3, 20.5 and 18.6 MB. Of those, 11 to 15 MB are mapped pages of the one binary that has
every role. The lowest came after the file was dropped from the page cache.

The agent turned huge pages off, but the allocator had taken two before `main`. Without them its own memory is 1.8 MB, where it was 5 to 7, and the peak was 12.7 MB in two runs. Those were of the same source, started with
`MIMALLOC_ALLOW_THP=0` and from a file in memory, so only 3.6 MB of the gain is sure: that much a probe gained in alternate runs. The agent now starts itself again with huge pages off, which needs no variable.
A binary of its own would probably save most of the file's pages, and was not tried.

## Mistakes

- An error in the second `[[appliance]]` named line 1, since serde's `try_from` loses a table's place. Files saved in other ways showed it, and `Spanned` mends it.
- A Modbus answer that waited through a pause would have been dated at the wake. A change now counts only if the poll before it was recent.
- The first test of a cut dropped one of the agent's six ports, and so cut off one device.
