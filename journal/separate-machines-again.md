# Separate machines, after the greetings were bounded

## The question

[The last runs on separate machines](twenty-million.md) were late after a site's loss, and collapsed with 10 million devices, because greetings filled the relays' links.
Greetings are [now bounded](bounded-greetings.md), and the site drills pass on one machine with a million devices. Loopback has no link to fill, and no machine of its own for a node.
So only separate machines can say whether a relay's real link stays usable through a site's loss in a storm.

The smallest cluster that answers it plays `site-storm-third`: 12 servers, 10 simulators and a first host. `site-storm` and `worst-day` with 4 million come next, on 74 machines.

## The machines

VMs with 4 vCPUs of a Zen 4, on shared hosts. The three sites are 6 ms apart, and the simulators 3 ms from each. Traffic goes through a tunnel that runs on the VMs' own cores, with an MTU of 60,000. Clocks follow chrony.

## First the machines had to stand still

`site-storm-third` at 71e34d18, built without LTO. Every run was safe, acked every reading and was **void**.

| Set-up | Cores withheld from a VM | Simulator's lag p99, ms | Steps within 100 ms, of 18 | Worst step, ms | Reversions | Drain, s |
|---|---|---|---|---|---|---|
| 23 VMs as they came | 0 to 2.4 | 41 | 5 | 383 | 0 | 18.2 |
| The steadiest 23 of 41 | 0 to 2.2 | 32 | 4 | 300 | 5 | 19.1 |
| And an idle-priority loop on each vCPU | 0.3 to 0.5 on every busy one | 30 | 7 | 128 | 0 | 13.9 |
| The loop and the drill on three vCPUs of the four | Under 0.1 to 0.9 | 42 | 17 | 103 | 0 | 18.7 |

**Most of the withheld time is the wait for a sleeping vCPU to be run again.** Four busy loops lost under 2% on most VMs, while the drill, which sleeps and wakes all the time, lost up to 60%.
So choosing VMs by a probe did not help. A loop at idle priority keeps a vCPU awake, as `idle=poll` would. With all four awake, every VM lost the same tenth, which looks like a quota. Three stay under it.

**The relays' links no longer collapse.** A surviving relay got 44,000 datagrams a second in the flood, against up to 120,000 before the greetings were bounded.

In the last run, a command was signed 25 to 30 ms after a step in calm, and arrived at the simulators 5 to 8 ms later. For 3 s after the lost relay's 594 feeders got another, signing took up to 53 ms. Those are the slowest steps.

A void verdict now has the steps over the simulator's punctual threads beside it. In none of these runs were nine tenths of the fleet punctual for any step, so there was nothing to show.

## The runs of 9d740d97

A release build, with 16 codegen units for the crates that do no work for each reading. Each simulator has 83,000 to 95,000 devices, since 133,000 made it late in the flood.
A site's controller, coordinator and aggregator share a VM. Between runs, the VMs that had lost the most time were swapped for spare ones. These are all five runs.

| Drill | vCPUs kept awake | Verdict | Lag p99, ms | Steps within 100 ms | Worst step, ms | Ack p99, s | Drain, s | Also |
|---|---|---|---|---|---|---|---|---|
| `site-storm-third` | 3 | Void, safe, live, late | 12.0 | 14 of 18 | 129 | 5.4 | 2.2 | A controller's VM and a simulator's each lost 2 cores |
| `site-storm-third` | 3 | **Pass** | 3.8 | 18 of 18 | 78.9, and 216 raw | 8.6 | 3.9 | Its worst region took 82.7 ms |
| `site-storm` | 3 | Void, safe, live, late | 6.2 | 10 of 22 | 194 | 26 | 29 | Every surviving relay's VM lost 0.35 to 0.55 cores |
| `site-storm` | 2 for relays and gateways | **Fails:** safe, not live, late | 2.1 | 19 of 22 | 125 | 8.0 | 30 | 855 needlessly stale answers from 48 s, and one reversion at 51 s. Neither is traced |
| `worst-day` | The same | **Never steady** | | | | | | See below |

The four that were played acked every reading, and took over within 252 ms. The last `site-storm` cost 511 ns a reading, and its largest server had 539 MB.

**`site-storm` is late only while the relays' VMs are full.** Its late steps came at 14.4, 16.5 and 18 s, when the flood and the replaced relays' greetings coincide. A surviving relay then got 35,000 to 52,000 datagrams a second
and sent 13,000 to 17,000 bursts. Its VM spent 1.6 to 1.8 cores in the kernel and the tunnel, and lost another 0.25 to the quota. Calm steps took 74 to 75 ms, and those in the first 3 s after the loss at most 79.
The third has the same datagrams for each relay, but 16 simulators to send to in place of 46. Whether that makes the difference was not tested.

**`worst-day` has four relays, which is a size for loopback.** While the fleet booted, each got 85,000 to 137,000 datagrams a second, which is all that its tunnel carries. That did not end in 90 s, and a region was still without a controller.
So a link that is too narrow still collapses for good. The bound on greetings makes the load predictable, and no smaller than that bound.

## What is left

- Ten seconds after the flood, a surviving relay still gets 19,000 to 29,000 datagrams a second, where its share of the calm load would be 18,000.
- The surviving gateways drain the backlog slowly with 4 million. Their threads were about two thirds busy in an earlier run, so the turns seem to limit them, and not the processor.
- `worst-day` needs nine relays on such links. `national` was not tried, since 4 million are not yet on time.
