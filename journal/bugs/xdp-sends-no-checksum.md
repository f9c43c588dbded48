# xdp-sends-no-checksum

**Found by** reading the code against RFC 7915. It was not shown on a network.

**Cause:** datagrams that left through AF_XDP had a UDP checksum of 0, as IPv4 allows. IPv6 doesn't, so a stateless translator may drop them, and devices behind one would get no commands.

**Fix:** each datagram has its checksum. That is 2% of a sending thread's time.

**Test:** `every_datagram_has_a_checksum_that_adds_up`, over all sums and 600 lengths.
