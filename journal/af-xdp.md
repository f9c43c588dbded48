# Sending through AF_XDP

## The problem

`sendmmsg` is 84% of a relay with direct devices, and its profile is flat. The largest single parts are the choice of an IP identifier and the receiver's wake-up, at 5 to 7% each. So no tuning of the socket could halve it.

## Choices

| Question | Choice | Why |
|---|---|---|
| Crate | `xdp` | It has no dependencies and no C. `xsk-rs` needs libxdp, `xdpilone` is under the EUPL, and `agave-xdp` is an alpha for a newer compiler |
| Zero copy | No | A card would then receive into the socket's frames too, and the kernel lose that queue. A veth can't do it, so it could not have been tested |
| The next hop | The kernel's tables in `/proc`, read four times a second | An address in the config would outlast a router's replacement. IPv6 neighbours are not there, so IPv6 stays with the kernel |
| What it can't send | Goes through the kernel | So a new neighbour, a VPN or a replaced interface needs no code of its own |
| Receiving | Not built | It needs a program in the kernel, `CAP_BPF`, and a socket on every receive queue. It would also lose the kernel's division of sources, which keeps one flood from filling every buffer. On a veth the sender pays for the receiver's stack, so most of the gain could not have been seen |

## Figures

**No real card was measured.** All but the last table are from one EPYC VM, on cores of their own while the others were busy, which about doubles the kernel's times. An idle Xeon had taken 2,000 and 750 ns.

`examples/xdp.rs` of the runtime sends into a veth whose far end drops everything. Three runs, alternately, in ns a datagram:

| Bytes | Kernel | AF_XDP |
|---|---|---|
| 58, an ack | 4,587, 3,940, 4,338 | 1,449, 1,175, 1,267 |
| 250 | 4,099, 4,049, 4,017 | 1,211, 1,238, 1,233 |
| 500 | 3,886, 4,194, 4,215 | 1,218, 1,503, 1,544 |

`drills/across-veth` plays a whole drill between namespaces. This is `relay-cores.toml` with 20,000 devices, one run each, in ns a reading:

| | Relay | Gateway | Worst edge, ms | Simulator's lag, ms |
|---|---|---|---|---|
| Kernel | 11,700 | 4,200 | 200 | 1.5 |
| AF_XDP | 8,000 | 3,400 | 206 | 12, so void |
| AF_XDP, and threads that poll the far end | 4,000 | 2,800 | 589 | 79, so void |

In the first two rows a server's core also delivers each datagram to its device's socket, and wakes the simulator. Handing that to other cores by RPS failed: the interrupts were then three fifths of a sender's time.
Off loopback the simulator has a socket for each device, takes 21 µs a reading, and can't take a step as fast as a relay now sends it. The script has the polling threads. With them, 40,000 devices on two relay cores of an idle machine of 32 gave two valid runs (70a05025):

| | Relay | Gateway | Edges, ms | Swing's lag, ms |
|---|---|---|---|---|
| Kernel | 7,200 | 4,100 | 1,150, 885, 212, 225 | 248 |
| AF_XDP | 3,900 | 2,700 | 151, 158, 152, 144 | 142 |

So in a drill it halves a relay's time, and takes a third off a gateway's. **No run was on time through AF_XDP.** What held these last steps up was not profiled.
