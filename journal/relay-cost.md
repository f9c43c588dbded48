# What a relay costs with bundled devices

## The problem

Relays took 58 ns a reading in a3ccbe98 and [about 70 in 0.6](cost-of-0.6.md), with 1.2 million devices. The aim was half of that. On the worst day a relay also has two million seats, and may take 600 MB.

**The aim is missed by far.** Memory fell by a third, and time hardly at all.

## Where the time went

0.6.0 as released, with 400,000 devices in two regions on two relays. Shares of `perf` samples, on a shared EPYC VM:

| Part | Share, rounded from two profiles |
|---|---|
| Copying the register to the partner and the gateways, with the streams' thread | 30% |
| Sending welcomes, digests and returns | 14% |
| Probes and all else of the thread for nodes | 14% |
| Receiving votes and hellos | 13% |
| Commands | 5% |
| The reception's sleeping and waking | 5% |
| Checking and answering hellos, checking votes, and the rest | 19% |

So the guess was right that the gateways' reads had made it dearer. But 54% was the kernel's.

## The roofline

The kernel's part is set by the protocol: one datagram for each vote, 7,000 a second in each calm region, at 1.4 µs. One for each command, concentrator and relay, at 6 to 10 µs. And some 500 wake-ups a second, which cost 30 to 100 µs each on these VMs, since waking an idle vCPU is a trip to the host.
A relay that did nothing itself would therefore just reach the aim. Most of this doesn't grow with the fleet: four relays take 1.0 cores with 2 million devices, and 1.3 with 4 million.

## Changes

| Change | Its part before | After |
|---|---|---|
| A seat in one cache line, not 120 bytes, and registers no larger than their tables | 192 MB a relay, with 400,000 seats | 130 MB |
| The log says which changes were copied, so an excerpt looks at half as many seats. Gateways get no covers | `Register::excerpt`, 6.7% | 2.2 to 2.9% |
| Words and excerpts in a fixed form, end to end | Encoding and decoding, 5.9% | Under 1% |
| Reads and excerpts wait for the next probe to wake the thread for nodes | 225 wake-ups a second | 180 |
| Slots of 1,264 bytes, not 66 kB, for datagrams from devices | Not seen by itself | |
| [A thread for votes](votes-thread.md) | | 100 more wake-ups a second |

| All of it together | Before | After |
|---|---|---|
| 400,000 devices on 8 shared cores, no LTO, one run each, ns a reading | 167 | 145 |
| 2 million on 32 cores of a Zen 3, release builds, one run each. a3ccbe98 took 67 | 82 | 76 to 80 |
| The largest server on the worst day with 4 million | Not known | 423 to 499 MB |

The runs on the Zen 3 had all other changes of that hour too, among them no GRO on a relay's sockets. Why the gain is smaller there was not traced.

## Wrong guesses, and what was not built

- **A prefetch hides the seat's miss.** The load just after it was still the dearest line, 2% of all. An EPYC drops hints beyond some 16.
- **Another of postcard's writers would encode faster.** Each calls `memmove` for every number.
- **Second copies of repeats for concentrators** are about 5% of a relay. But a bundled device doesn't greet for lost commands while its acks come, so a mute relay would revert it.
- **Returns without the claims that have not changed** would save some 5% here and more in the controllers. Every round would no longer be complete, which is what lets a controller take over without a handover.
- **Probes at the same instants as digests** would save wake-ups at both ends.
- **A packet ring for votes** would spare most of their `recvmmsg`, and needs `CAP_NET_RAW`.
