# direct-step-takes-seconds

**Open, and not traced. Found by** `drills/direct-large.toml`.

**Shows:** with 160,000 direct devices, [a step after a site's loss took 5.2 s](../direct-devices.md#the-targets). That was one run, and it [did not recur](../slowest-steps.md).

**One way to a step of seconds [is fixed](restarted-relay-forgets-direct-devices.md),** though that drill restarts no relay.

**At a smaller size it doesn't show.** With 9,000 devices and the same 27 nodes on four cores, the step after the loss took 177 ms. That run was void, and its steps before the loss took up to 611.

**It didn't show with [lists that are kept in place](../thrift.md) either:** on 32 cores, the worst step took 226 ms, in one valid run. Before, a relay sorted and merged its lists under the lock that commands need, but for tens of milliseconds. So nothing shows that this was the cause.

**Test:** the case `direct-large`, on 30 cores, which allows a step 1 s. It runs only by name, and has not been played as a case yet.
