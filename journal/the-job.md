# The job and its two numbers

## The problem

Four million devices report five times a second. Every reading is to be saved twice and counted once, and a
frequency step is to reach every device as a setpoint within 100 ms, while machines fail. The project's research
found no system that closes a central loop that fast at that size: fast reserves measure locally. So there was no
design to copy, only parts.

## What we optimise, and why these

**Loop p99 against the links' floor.** On `home` links the way up and down alone takes 43 ms at p99, so the promise of
100 ms hides most of what the servers do. The distance to the floor is the part that is ours, and the goal is 15 ms. It
is taken over every device that is owed a command, on the worst edge of a run, so a dead gateway or a missed device can't
be averaged away. It matters because delay is what makes a central loop unstable: the island model oscillates from about
320 ms.

**Acked readings for each server CPU-second,** over all roles and with kernel time. Throughput alone can be bought with
machines. JetStream and Flink together reach about 1.9 million at their most favourable, without ever authenticating or
acking a device, so the goal is 4 million.

Both count only in a run with no broken promise.

## The budget, and how wrong it was

4 million leaves 250 ns for a reading. Before any code we guessed:

| Part | Guess, ns | What we had missed |
|---|---|---|
| Open the frame, seal half an ack | 70 | Nothing. About 65 |
| Receive and send | 40 | Little |
| Deduplicate, note the ack, count | 20 | Memory. Feeders interleave, so every table is cold. It began at about 100 |
| Encode, copy, fsync | 45 | Little |
| Controllers, relays, aggregators, coordinators | 50 | A wake-up costs 40 µs on these VMs, not 5 to 10 |

The arithmetic parts were guessed well, and the parts that are about caches and the scheduler were off by a factor
of four or five. `gateway-speed.md` follows that.

## Three choices that shaped everything

- **Two speeds.** Nothing that waits for a disk or a window is on the way to a command. That is what lets commits be
  as slow as 400 ms, which in turn halves the acks and brings a reading under 3 bytes.
- **No work for each device in one place.** Controllers see digests and sign one command for a region. Aggregators see
  feeder totals. Coordinators see feeders.
- **Safety that needs no agreement on the hot path.** Readings are a set (`replicated-log.md`), and commands expire on
  the receiver's clock (`lease-and-fence.md`). Raft holds only what changes rarely.

We also expected the whole fleet and its simulators to fit one 32-core machine with room to spare. The simulator
turned out to cost more than twice as much as all the servers (`simulator.md`).

Sources: measurements of NATS JetStream 2.15.1, Flink 2.3.0 and etcd 3.4.16 made before this project, and, at second hand,
section 8 of the MillWheel paper (94 ms at p95 with exactly-once, which is why control bypasses storage). We did not rerun
the peers, and they ran on another machine, so the comparison is for orientation.
