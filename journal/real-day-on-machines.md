# The real day on separate machines

## The questions

1. Does `real-day` pass with 4 million devices and its whole horizon? One machine can't tell. The logs take 140 GB before time 0, where the machines at hand have 55 to 76 GB free.
   And with a quarter of the horizon, the day collapsed on 32 vCPUs of a Zen 3, because the simulator ran out of cores.
2. Does `site-storm` pass with 4 million? It has passed only on one machine, and [failed four times](four-million-in-three-sites.md) on separate ones.
3. Where does `real-day` fail as the fleet or the storm grows, and does the cluster stay right and recover?

The smallest cluster that answers these has a VM for each gateway and relay, one for each site's other roles, one that leads the drill, and one for each 95,000 simulated devices: about 80.
