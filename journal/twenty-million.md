# Twenty million devices on 99 servers

## The question

Do the loop and the cost of a reading hold through the loss of a site in a storm, with 20 million devices on 99 servers, when no node waits for a core?
One machine can't say: with a twentieth of that fleet, [its 32 cores were full](hundred-servers.md), and 4 million devices don't fit on it either.

The smallest cluster that answers it has a machine for each server, since a VM's tunnel is one thread, and one for each 133,000 simulated devices, since
[more made the simulators late](sites-on-machines.md). That is about 250 VMs. `site-storm.toml` comes first, on a quarter of that: it tries the rig, and gives the cost at 4 million.
