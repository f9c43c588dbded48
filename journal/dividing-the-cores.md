# How the simulator and the servers share one machine

## The problem

A drill is void if the simulator is over 5 ms late at p99. With 4 million devices it never became steady, and with fewer it was void while a quarter of the cores were idle.

## What was tried

**The simulator first on every core** was the design of 0.5. After any stall it starved the gateways, and a device without acks costs it twice as much, so the stall never ended. One profile showed 6.5 of 8
cores for the simulator, and 0.7 for gateways that needed 1.3. *Rests* hid that before time 0: a shard that was 25 ms late skipped all samples for 100 ms. That left devices without acks too.

**The gateways first on every core** ("Rank gateways before the simulator, boot at a pace that fits the cores, and drop the rests") ended the collapse: 4 million became steady. But a gateway works for
milliseconds at a time, and the kernel lets a thread keep a core until a tick of 4 ms. A simulator thread that loses its core in the middle of a turn has a shard in hand, which no other thread can take.
With 2 million devices on 30 cores, its threads waited 4.5 cores' worth for a core while 14 were idle.

**Cores of its own** end that. These are one run each of a worst day with 600,000 devices on 8 vCPUs of a busy Zen 4, with one build. The simulator needed up to 3.6 cores, and the servers 3.5.

| Cores | Lag p99, ms | Loop p99, ms | Simulator, ns a reading | Servers |
|---|---|---|---|---|
| All shared, the gateways first | 29.0 | 108 | 910 | 801 |
| Four and four | 7.1 | 73 | 821 | 762 |
| **The same, but gateways and aggregators may use the simulator's at niceness 15** | 8.7 | 78 | 768 | 712 |

Fewer and busier threads also sleep less often, which is why they cost less. The last row was chosen, since it wastes nothing if the split is wrong for a fleet. The simulator can't take the servers' cores, so
it can't start the old collapse.

The simulator gets five eighths, which was its share of all work in calm and in the storm. Fleets of direct devices keep the old ranks: there the relays and the simulator need every core in turn.

## Boots

500,000 a second were too many for a few cores, since a device costs several times as much until it is counted and acked. They are now at most 12,500 for each of the simulator's threads, and none
while a shard is busy or its devices lack acks. Boots that had been held back used to come all at once afterwards, and now go on at the pace.

The share was first rounded to the nearest core, and the pace was 20,000. On four cores that left sixteen nodes one core, which the relays filled with hellos. The gateways starved, and the start collapsed as of old.
