# direct-step-takes-seconds

**Open, and not traced. Found by** `drills/direct-large.toml`.

**Shows:** with 160,000 direct devices, [a step after a site's loss took 5.2 s](../direct-devices.md#the-targets). That was one run, and it [did not recur](../slowest-steps.md).

**One way to a step of seconds is traced,** though that drill restarts no relay. In a run of `audit/scenarios/relays-direct.toml`, a relay died 64 ms after the other's process had started, before that had borrowed its listeners.
Commands were signed on time, and reached each device only once it had greeted, which took up to 1.3 s. In another run the same edge took 64 ms. Controllers keep the addresses of concentrators, but not of direct devices.

**Test:** the case `direct-large`, on 30 cores, which allows a step 1 s. It runs only by name, and has not been played as a case yet.
