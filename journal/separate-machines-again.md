# Separate machines, after the greetings were bounded

## The question

[The last runs on separate machines](twenty-million.md) were late after a site's loss, and collapsed with 10 million devices, because greetings filled the relays' links.
Greetings are [now bounded](bounded-greetings.md), and the site drills pass on one machine with a million devices. Loopback has no link to fill, and no machine of its own for a node.
So only separate machines can say whether a relay's real link stays usable through a site's loss in a storm.

The smallest cluster that answers it plays `site-storm-third`: 12 servers, 10 simulators and a first host. `site-storm` and `worst-day` with 4 million come next, on 58 machines.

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
