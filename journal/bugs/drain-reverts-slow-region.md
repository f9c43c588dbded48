# drain-reverts-slow-region

**Open. Found by** a tester of slow meters, on 0.6.0.

**Shows:** each of 24 regions has one battery with a meter of 2.4 s. When their feeders changed gateways in good order, 2 to 7 batteries were released, in 4 runs of 4. Every measurement was saved. Regions with three meters out of step were never hit.

**Cause, by reading:** the controller learns of a measurement only from a load that it takes. Around a move, the former owner's loads are dropped, and the heir's are not whole yet. So one measurement is missed, and the next comes 4.8 s after the last.

**Not yet tried:** noting the newest measurement's time from every load, and handing that time to the heir.

**Test:** the case.
