# aggregators-death-ends-slow-control

**Open. Found by** a tester of slow meters, on 0.6.0.

**Shows:** both aggregators of a region with only slow meters die. All 20 batteries are released 4.5 s later, in 3 runs of 3. With a third aggregator to stand in, the gap is 1.5 to 2.3 s.

**Cause, by reading:** a region without votes is commanded only while its loads show new measurements, and loads reach the controllers only through aggregators.

**Not yet tried:** gateways that send their loads to the controllers when no aggregator takes them.

**Test:** the case.
