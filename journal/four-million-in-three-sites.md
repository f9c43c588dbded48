# Four million devices in three sites

## The questions

1. Does the worst day pass with all 4 million devices, when no server waits for a core? On one machine [the simulator crowds the servers out](where-the-time-goes.md).
   [The last try on separate machines](separate-machines-again.md) had four relays, whose links filled at boot. `site-worst-day` has nine, and the same fleet, grid and faults.
2. Is `site-storm` on time and live with 4 million, now that backlogs have [a lane](backlog-lane.md)? Its relays' VMs were full of the tunnel's work, so they get 8 vCPUs.
3. Is memory flat after the first horizon with 2 million devices, and what does a reading cost with sealing? That takes 30 minutes on an idle machine, with 70 GB of disk.

The smallest cluster for the first two has a VM for each gateway and relay, one for each site's other roles, and one for each 95,000 simulated devices: about 70. The third needs half of those.
