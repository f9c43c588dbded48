# Dead and mute devices look alike

0.5.0 divided a dispatch by the headroom that votes and readings showed to run, and so made up for dead devices within 4 s. Testers then took only the uplinks away, or only made votes late, and got 167 to 200% of a dispatch.

## No controller can do both

Take two runs that are equal until some devices fall silent. In one they have died. In the other they have lost their uplinks, and hear every command. The servers get the same messages in both, so they sign the same commands.
If a command counts a silent device's ticket and tells its feeder more than 0, the second run gives more than the first, by that device's part. So one of the two is wrong, unless the command takes that part away.
More signs of life don't help, since a mute device gives none.

An overshoot is the worse error. Nothing measures it, since the devices that cause it are silent. A shortfall shows in the delivered power, and is marked.

## What a command can take away

| Means | Reaches | Used |
|---|---|---|
| A feeder's limit | All of its devices | Yes. A feeder with over a fifth of silent headroom gets only what the others can't give. Of all allotments, filling the surest feeders first leaves the least in doubt |
| A limit that rules out 0 | Devices that have held no command. Firmware of 0.5.0 takes it for relief, drops its tickets and says that it is back | Yes, for devices that are heard and deaf. Their return used to give up to twice the dispatch for half a second |
| The end of a ticket | One device | Yes. It takes up to the ticket's life. Relays spend their spare hellos on that: in a region with a dispatch or schedule it is 9 s for up to 6,000 devices on a relay, and the usual 60 s from 40,000 on. A mute device then reverts as soon |
| Naming a roll no longer | All who got a ticket from it | No. See below |

A live device and a silent one that last greeted at the same moment hold tickets that no command can tell apart. So scattered devices can be shut out only after all live ones have greeted again.
Dropping the rolls at once would send every healthy device of the region to its default until it had, which promise 5 forbids. Waiting for the routine hellos takes a third of a ticket's life, and then still reverts each device whose one hello was lost.
Allowing for a second hello takes two thirds, which is when the first dead tickets end anyway. It would also need a second register for each feeder. This was worked out on paper, and not built.

A device that fenced itself, once neither acks nor welcomes came, would be quicker. But a controller can't tell it from older firmware without a new frame, and an outage of the uplinks would then step a whole fleet.

## What it costs

In the model of `crates/controller/tests/steering`:

| Devices | 0.5.0 | Now |
|---|---|---|
| 40% are mute, on all feeders | 167% | Within 2% |
| A feeder is dark, or two fifths of one | Made up for within 5 s | The same |
| It returns | Too much by its part, for half a second | Under 105% |
| Half die, on all feeders | Made up for within 4 s | Short by half until their tickets end, and marked |

A part moves only between feeders that are about equally quick. The first version moved any, and [swung a dispatch](bugs/spared-heat-pumps-swing-dispatch.md).
It also forgot which feeders were dark during each stop or gap in the commands, so the outside check found a dispatch short for over a second after one.

A feeder that is spared gives no droop either while watts are ordered. The others give the part of those on it that are seen to run. It is listed among the limited feeders.

The reserve and relief still go by the devices that are seen to run, since too little is the safe error of the one, and an overload can't wait for tickets. Relief is capped so that it stays within the other limit if all obey.
