# mute-relay-counts-as-survivor

**Found by** a tester of devices and clients. It is fixed where the relay's own machine refuses the datagrams, and open where they are dropped further on.

**Showed:** a firewall dropped all that one relay sent from its public port. `status` said that relays would survive the loss of any site, and a spare relay stayed idle. The other relay's site was lost, and every device fell to its default.

**Cause:** a relay was judged only by what it [hears](deaf-relay-counts-as-survivor.md).

**Fix:** it also counts as deaf if for 50 s its kernel has taken no datagram for a device, as with a local firewall or without a route.

**Test:** `so_is_one_whose_kernel_takes_nothing_for_the_devices_that_it_hears`. With the firewall's rule on the relay's output, the tester's case failed before, and now passes.

**Left:** a relay whose datagrams leave its machine and reach nobody still counts in `relays_survive`, and is not replaced. `mute_relay_counts_as_survivor` in `audit/known/clusters.py` shows that.

**Why no server can tell which relay that is:** nothing that a device sends says which relay has answered it. Commands are not acked, votes go by the seat, and a device that misses one welcome greets both relays more often.
That rise is the same with slow links, so it doesn't even prove that one is mute. A remedy needs a field in the hello, and so new firmware.

**Ended** with protocol 3. A hello says which of the device's relays didn't answer, and the relays copy that to each other with the [census](../census.md). The guess from the kernel's count of datagrams is gone.
`a_relay_learns_that_its_devices_do_not_hear_it_but_not_from_a_restart` tests it.
