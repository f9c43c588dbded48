# The slowest steps of 0.5

## The problem

The three site drills were to pass with a quarter of the fleet, three times of three, with no edge over 70 ms and no takeover over 250. **That was not shown.** Four shortened runs passed, and one had an edge of 88 ms.

They had the code of d6c552e5, a million devices, 600 feeders and 9 gateways, on an idle EPYC VM of 32 cores. Each was cut to its first 28 s and 14 edges, and faults that end did so at 26 s.

| Drill | Worst edge, ms | Worst region | Other edges | Takeover | Raw p99 of the step 50 ms after the fault |
|---|---|---|---|---|---|
| `site-lost` | 88 | 97 | 61 to 64 | 225 | 209 |
| `site-lost`, on a busier host | 68 | 84 | 61 to 67 | 224 | 208 |
| `site-split` | 67 | 69 | 61 to 65 | 229 | 64 |
| `site-storm` | 66 | 74 | 61 to 63 | 224 | 207 |

## The edge of 88 ms

It came at 13.1 s, as the lost relays were replaced. Two regions' commands were signed 56 ms after the step, and the others' after 20 to 33. Delivery took no longer than usual.
In all four runs the relays' CPU time about doubled for one second around then, from 1.2 or 1.3 cores to between 2.2 and 2.7, and the simulator's did not rise. That speaks against hellos, which the simulator would have to make.

The likely cause is the census. A relay that gains feeders copies their registers on the thread that reads votes, and takes all waiting answers, of 8,192 seats each, in one go.
On separate machines, one relay's tickets rose from 923,000 to 1,354,000 between two samples, and page faults led that thread's profile. But steps there were still late 2 s after the replacement, when all members vote and hellos are many. So the copy may not be all of it.

| Option | Outcome |
|---|---|
| Read answers 256 seats at a time, with the votes in between | Built, as "Read a copied census in pieces, between votes", and reverted in the next commit. The relay's tests and the deterministic ones of sites and seeds pass. **Its gain was not measured.** Try it first |
| Smaller answers | Not built. Each costs a round trip, so by arithmetic 1,024 seats would not keep up with a large relay's routine hellos |
| Replace relays a few feeders at a time | Not built. Feeders would stay longer on one relay, while all members vote |

The deterministic simulation can't show this, since no relay's work takes time there.

## `direct-large`

One more run, on the same machine and code, was valid and failed. Its six edges took 156 to 222 ms, the swing lagged by 179, 51 devices reverted 3 s after the site's loss, and 3.8 million readings stayed unacked.
**The [edge of 5.2 s](direct-devices.md#the-targets) did not recur, and is not explained.**

In the two worst edges the first command was signed after 21 and 23 ms, so the time goes into sending 160,000 copies. Even a renewal in calm took 109 ms to reach its last device. No change to the relays' threads was tried.
