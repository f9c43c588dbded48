# Slow meters in every window

**Problem.** A meter of 1 s [counted with a fifth of its power](bugs/slow-meter-counts-a-fifth.md). Only the device knows whether a value still stands, so it has to say so.

| Option | Verdict |
|---|---|
| The reserved slow reading, which names the windows that it will cover | The device can't know them. A meter of 1 s that is polled every 200 ms leaves gaps of 0.8 to 1.2 s, so readings would overlap or leave holes. One would also reach across blocks, sealed periods and changes of seat. It is no longer reserved |
| A reading that covers the windows back to the one before | No overlap, but the current window settles after 0.7 s, and would be short for ever |
| Five times the weight in its own window | Right only in the mean |
| Repeat the value, unmarked | Exports would have measurements that nobody took, and control would take old power for the present |
| Repeat it, marked as **carried** | Chosen. It is an ordinary member of the set of readings, so the ledger, acks, copies, totals, recount and `final` needed no change |

Each carried reading is the device's word on its own window, so a device that is switched off or unheard leaves the coverage at once.
A gateway pairs it with the seat's report for the window's megawatts, but keeps the last new reading for the feeder's load. So controllers get exactly what they got before.

## The mark

The state byte and the header are full. A new kind of frame would have been dropped in silence by 0.5.0, and retried for ten minutes, and batches would have needed a mark of their own.
So two bits of the plaintext are flipped, each of which makes a value impossible. 0.5.0 refuses that with a fingerprint that matches, and batches and prints have the mark for nothing.
One bit was the first idea. But then an old device's 17 Hz would have passed for a carried 49.8 Hz.

Blocks have it in a spare bit of the timing column. 0.5.0 takes such a block for damaged, and would leave it out when it seals.
We looked for a mark that 0.5.0 keeps without knowing, such as a reserved offset in the window. All that it keeps, its firmware may also send.
So the log records when every gateway and aggregator has reported a later release, and gateways refuse carried readings until they are told. Kept only in memory, that would have been lost in a blackout with one gateway dead.

## The median

At first a carried frequency counted in the median too. A tester saw that with most meters at 30 s, the control room would then get an old frequency as good.
So a window's spread leaves them out, and its median is what it was before. A spread with too few readings also marks a window of 0.2, so a spare bit says which it is.

## For how long the agent carries

The meter's class in the claim ends at 2.6 s, and MQTT meters of 5 or 10 s are common. So the agent goes by the second longest of the last 16 gaps, and a quarter more. With the longest, one outage would have set the rhythm. A tester saw that two still did, so gaps of over three times the median are left out, and a failed link ends the carrying.

A meter that publishes [in bursts](bugs/bursts-end-carrying.md) has the rhythm of those.

## In the simulation

`rig/deterministic/tests/carried.rs` gives a sixth of the homes meters of 1 s, a whole feeder among them. Beside all that a seed checks, each window must end with the median of its new readings alone, and the right `median_partial`.
700 seeds lost, doubled and miscounted no reading. Two broke a demand on the devices' own check, since the rig had carried a stuck value past the end of its fault.
In one with misdated readings, a carried one found its slot taken. A device can't tell that from a cluster that isn't upgraded, so it carried nothing for a minute, and its windows were partial.

## Costs

- A meter of 1 s sends and stores five times as many readings, which is what every other device does.
- An ordinary reading costs a gateway one more predictable branch, and no more bytes.
- A window's mean frequency has the carried ones, since it must equal its readings. So it lags if many meters are slow.
- `export readings` of 0.5.0 fails for a feeder that has carried readings.
