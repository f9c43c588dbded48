# The simulator

## The problem

The product can be measured only as far as the simulator keeps up. `fleet.toml` asks it for 20 million readings,
10 million acks and 15 million command deliveries a second, on the 24 cores that the servers leave, and a drill is
void if it runs over 5 ms late at p99. Each device must run the real library, with its own keys and clock.

**Result: `storm.toml` and `heatwave.toml` fit one 32-core machine. `fleet.toml` does not,** and so neither does
`worst-day.toml`, which asks for more. They run on separate machines.

All figures are single runs. "Idle" is a 32-vCPU AMD EPYC VM with nothing else on it. "Busy" is a shared 32-vCPU
Xeon VM at a load of 50 to 110, where the same binary's cost varied by a third from one minute to the next.

| Drill, idle | Commit | Simulator's cores | Lag p99 | Worst edge's p99 |
|---|---|---|---|---|
| `storm.toml`, 65 million frames a second offered | bec06e5 | 19.9 | 2.3 ms | 60 ms |
| `heatwave.toml` | bec06e5 | 12.7 | 177 ms, void | 103 ms |
| `heatwave.toml` | 9f909ed | not taken at the peak | 3.3 ms | 61 ms |
| `fleet.toml`, cut to 1.5 million devices | b5a1a65 | 8.0 | 2.1 ms | 58 ms |
| `fleet.toml` | bec06e5 | 19.3 | 185 ms, void | 192 ms |
| `fleet.toml`, cut to 18 s | 9f909ed | 20.8 | 438 ms, void | 209 ms |

The gateways changed between those commits too, so the heatwave's gain is not the simulator's alone. The
largest fleet that fits lies between 1.5 and 4 million devices. A run of 2 million was void while the VM lost 46% of
its time to its host, and one of 3 million never became steady (see below).

## What stops the whole fleet

A reading, with its share of acks and commands, costs about 1 µs when every vCPU is busy. My estimate before building
was 400 ns. The profile is flat. At bec06e5: 23% the shard's loop with the inlined device logic and its cache misses,
10% putting readings on links and into the record, 5% bundling, 7% the cipher, 10% commands, and about 30% kernel and
libc. That leaves 3 to 5 cores idle, and an edge adds a command for every device at once. Samples then fall behind by
hundreds of milliseconds, and since the loop starts with a sample, so does the loop.

## Shape

Shards are threads that own whole feeders, with their own sockets, wheels and recorder. Each holds a like share of
every region, so that an edge in one region doesn't fall on one thread.

- **Time** moves in ticks of 0.5 ms, rounded up. Each kind of work has its own wheel, so a burst of one kind delays
  the others by one turn at most.
- **Shards sleep by the clock and poll their sockets.** A server's send then never has to wake one.
- **A fan-out is worked out at once,** with each device's turn 3 µs after the last, and not stepped through.
- **The island's power** is a sum kept by region. All batteries have the same first-order lag, so the lag of the sum
  equals the sum of the lags, and no sweep is needed. That is why batteries have no ramp limit. `island.toml` held
  49.917 Hz; with `extra_delay_ms = 450` it swung from 49.19 to 50.57 Hz (busy, and void by lag).
- **Lag counts everything that is scheduled,** commands and acks too. Leaving those out would have been defensible,
  since their lateness only harms the product's figures. But then a slow simulator would show as a late product.

## What was tried

| Change | Measured | Kept |
|---|---|---|
| No prefetching | Busy, 200,000 devices on 2 threads: 1,680 to 1,890 ns a reading, against 1,100 to 1,350 with it | Prefetching |
| Non-temporal prefetches, to spare the L2 cache | Same runs: 1,270 to 1,720 ns | No |
| Prefetching into L2 only, or a whole batch of 16, 32 or 64 first | Inside the noise | No |
| Homes in the order of their sampling phase, within each concentrator | A C model of the access pattern: 244 ns a visit at random, 87 ns in this order, 69 ns in sequence. The simulator's own gain was inside the noise. | Yes |
| A burst of first-line prefetches every 16 homes | Stalls on prefetches fell from 20% to 10% of the profile (busy). The model: 244 to 135 ns. | Yes |
| The same, without touching those lines again | Idle: the two functions that first read a device's record went from 5% to 16% of the profile. My guess is that the EPYC drops part of a burst. | No (7b48583) |
| Three datagrams back to back from a concentrator | Idle, `fleet.toml`: the share outside the program fell from 31% to 16%, but memory stalls took up the gain. The worst edge of `liars.toml` went from 92 to 94 ms. | Yes |
| Thin LTO with one codegen unit | Idle, `fleet.toml`: 21.4 cores against 20.8, both saturated | No |
| Waking every 1 ms, not every tick | Busy: 1,070 to 1,250 ns a reading before, 980 to 1,080 after | Yes |

The stalls sat on the first prefetch of each page, not on the others, which is how I knew that they were page walks.
Huge pages in the guest didn't remove them.

## What failed

- **Acks last.** The first loop (4139cd1) gave acks 64 places a turn while anything else waited, to speed commands up.
  Under load the devices took the silence for a dead gateway. They resent, joined and went direct, which cost more,
  so the shard never recovered: 62 s of lag with 200,000 devices. Acks now take their turn like the rest.
- **Catching up.** A shard that had stalled took every missed sample, and so stayed behind for good. The same
  happened when cluster time leapt an hour. A device that is over 1 s late now skips.
- **A quadratic device.** The library walked its backlog at every sample. At 25 ms under a slow disk that was 32% of
  the profile. It now walks once a window.
- **Backlogs that doubled in step.** In an outage every device outgrew its buffer in the same instant. Each now grows
  by its own factor.
- **One thread for 100,000 devices** made `steady.toml` void. So did one thread for 20,000 after an outage, when
  bundled devices go direct at ten times the cost. Threads are now planned for that.
- **Hard-coded prefetch offsets** went stale with the first new field in `Device`, and cost 8% in silence. The library
  now states its own.
- **A large fleet's first boot is fragile, and that is not settled.** In two of seven starts of 1.5 to 4 million devices
  on the idle machine, the kernel saturated, the relays took 4 cores and the fleet never became steady. That fits
  devices that timed out and went direct, but I did not confirm it. After the first, boots were made half as fast, and
  wait while a shard is behind. The second came after that, on a VM that was losing time to its host. Now no device
  boots until every shard is built, which takes seconds of page faults. Whether that cures it has not been measured.
- **One command datagram for each device on a shared port.** I gave each copy to the next device in turn, and my mock
  relay agreed with me. The real one sends one copy to an address. Separate machines found it.

## Floods

A flood's frames are really sealed and sent, but a device sends them in a burst every 400 ms, and the repeats of one
frame are one entry on the wheel. With bursts every 200 ms, 200,000 devices at ten times the rate took 3.0 cores
(busy). Neighbours burst together, so that a concentrator's datagrams leave in long segmented sends. A gateway
therefore sees a steady total, made of bursts by feeder. A flood spread evenly over every feeder has not been tried.

## Sources

None outside the project.
