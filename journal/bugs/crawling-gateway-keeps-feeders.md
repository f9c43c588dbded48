# crawling-gateway-keeps-feeders

**Fixed. Found by** a tester of the fixes. It came with the thread that repeats a busy gateway's heartbeats.

**Shows:** a gateway's main thread hangs for 2.5 s at a time, and runs for 10 ms between. Beside two idle gateways, its feeder had no ack in 5 to 10 of 10 hangs. In another run acks paused for 10 s, the region was `stale` for all 24 s, and it was the owner at the end. Before, the feeder left within about a second, for good.

**Promise:** by `docs/internals/placement.md`, a node is judged by the work that it completes, and a gateway whose commits are far slower than the others' loses its feeders.

**Cause:** each heartbeat of the main thread buys another 3 s of repeats from `Pulse`, and each report another 3 s at the coordinators. `Evidence::judge` calls a slow gateway that is busy only *behind*, even if no other is.

**Fix:** coordinators [count a repeated heartbeat](starved-gateway-taken-for-dead.md) only while most gateways are too busy to take its feeders. Those of 0.5.0 count it always.

**Test:** the case `crawling-gateway-keeps-feeders`.
