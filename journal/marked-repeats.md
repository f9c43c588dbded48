# The kernel sheds replays

## The problem

The drills' flood mostly repeated one frame, which the intake shed as a special case. Real replays differ from each other. With nine distinct replays for each new reading, gateways at 61 to 67% load acked only 43% of the live readings within 1 s.

**The roofline.** At 70% load a gateway has 0.43 of a live reading's time to spare, so nine replays may cost 0.05 of it each: about 10 ns. Copying a frame out of the kernel alone takes 5 to 8 ns.
So no loop in the gateway can be fast enough, and replays must never be read.

## The options

The first five rows are prototypes on a3ccbe98, with three gateways on one core of a Xeon.

| Design | Acked within 1 s |
|---|---|
| Before | 43% |
| Smaller reads, which stay in the cache | 53% |
| A train's live frames go first | 76%, and 83% with smaller reads |
| Concentrators bundle old frames apart | 65%, at 55% load |
| Also, the kernel steers by the first frame's sample time, with a program that is loaded anew every 256 ms | 100% |
| **Kept:** concentrators mark what they have seen before as of lower effort, and the kernel steers by that mark | 100% in every second, p99 544 ms |
| The same build, with the replays unmarked among the live frames | 79%, and 62% in the worst second |

The last two rows are one run each, with 400,000 devices at 68% load on one core of a busy EPYC (Zen 4), with the sockets in order.
A later run, at 72% and with [a design that was reverted](ordered-sockets.md), had 100% in every second with 4, 9 and 19 marked replays, though its generator was late with 19. Unmarked, it had 84, 53 and 37%.

**Steering by time was not built,** for three reasons:

- An old concentrator's mixed datagram begins with a replay nine times in ten, so its live frames would go to the socket that is read last.
- Linux merges a source's consecutive datagrams before it steers them, so live ones could follow old ones there. It never merges datagrams of different traffic classes.
- A concentrator has no cluster time, and retries under 1 s old would have stayed among the live readings. In the drills' flood those outnumber the live ones.

The mark needs no clock and no change of the protocol, and routers that know RFC 8622 drop the same datagrams first. Its price is that direct devices and networks that clear the mark get only the gateway's own shedding.
A first frame as the mark would have survived any network, but old gateways count it as malformed, and the kernel would merge across it.

## Unmarked floods

Each unmarked replay went the way of a duplicate: a look at the ledger and its seat, and after any rest a decryption and an ack. At 71% load, 37 to 61% of the worst second's live readings were on time.
A feeder that sends over twice as many such frames as live readings now has them shed by their header. The ledger is asked only with time to spare, so a lost reading's single retry may wait for the flood's end. Batches don't.

That alone gave 46 and 47%, on a crowded machine. Its profile had the kernel's copy at 10% of the core, the sieve at 8%, and the shedding at 3%. So old frames are now left out before the sieve.
The copy remains, and takes about half of the spare time. A direct device's replay costs a whole datagram, and nothing here helps with that.

## What a concentrator calls a repeat

At first, any reading that was no newer than its link's newest. A second reader saw that this also marks the retry of a reading that the home's link had lost, which is the one retry that matters.
Now each link has a bit for each 25 ms of the last 3.2 s. A link that has sent nothing newer for 1 s is believed afresh, so a false date costs a device its priority for a second at most.
Batches are never marked, since their credit paces them. Nor are joins, by which devices find a dead gateway's heir. A flood's joins took about 13% of the gateways' time, so those beyond a feeder's share are now shed a run at a time. That change was not timed.

## The flood in the drills

A flooding device keeps up to 32 of its readings sealed, and each burst sends them all. So a replay costs the simulator only its copies, and a burst is one entry of a wheel. The volume is as before.

- **A wrong guess:** that a device's unacked readings would be enough to fill that store. Against a gateway that acks at once, it stayed empty. It now also takes the last acked one.
- In a flood's first 3 s a device has fewer different readings than a burst has frames, and goes round them.
- A burst shares one draw of the link's loss. Before, the copies of one frame did.
- The simulated concentrator marks a burst without running the rule, since the link has carried its readings before. The real one would leave the few that the link had lost unmarked.
  It would also mark a device's own retry of a reading that a gateway had dropped, which the simulated one doesn't. [It has since been given the real rule](untidy-links.md#the-real-rule-for-repeats).

## Merged bursts and a relay's lanes

A relay's sockets are sorted by a datagram's first byte, and the kernel sorted a merged burst by its first datagram: on veth, 200 of 200 urgent votes behind calm ones took the wrong lane. Sorted sockets now merge nothing.
On every other port, the sockets that only send now allow merging too, because Linux asks one that it picks by hash. The test checks the sockets' options. The trial on veth was not repeated.
