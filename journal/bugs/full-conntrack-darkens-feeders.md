# full-conntrack-darkens-feeders

Found by a tester of field conditions, in 0.5.1.

**Late readings.** One gateway's machine drops new flows, because its table of connections is full, and another gateway dies.
Expected: the placement settles. Got: a minute later, further working feeders still moved there and lost their acks, for about 10 s each.

Cause: a feeder whose devices can't reach their owner leaves it, and shuns it for 10 minutes. That made the gateway the lightest, so the next feeder was sent there to even the loads out.
The rule for a whole gateway did not apply, since most of its feeders were well.

**Fix:** a gateway that two feeders shun is `Wary`. It keeps what it has, and takes more only where no other can.

One feeder would be too little evidence: its own access network may have lost a route, and the gateway would then be kept idle for 10 minutes.
Taking all of the gateway's feeders away would overload the others for no gain, as those are served.

**Cost:** the feeders that fail over to it still wait about 10 s, once. Nothing shows the fault until a new device tries.

**Tests:** `a_gateway_that_only_its_old_devices_reach_keeps_those_and_is_given_no_more`, and the case `full-conntrack-darkens-feeders`.
