# one-device-feeders-revert-with-one-relay

**Found by** a tester of devices and clients.

**Showed:** in a region of 42 feeders with one device each, one relay's death sent every device to its default, until that relay was back or replaced.

**Cause:** a device votes through relay `index % 2` of its two, and a feeder's first seat is 0. The relay of the region's home site was first for every feeder, so it had all votes.

**Fix:** among a region's feeders of up to three devices, the coordinators swap the order of the two relays until each has the first device of about as many. That is a move by choice, so it also mends
existing clusters and feeders that were placed empty. The first placement is as it was, since replaying a log must give the same map in every release. It works with existing firmware.

**Test:** `no_site_has_most_votes_of_a_region_whose_feeders_have_one_device_each`, and the tester's case.

**Left:** a device learns of the swap at its next greeting, within 20 s. A region of one running device has no vote without that device's relay.
