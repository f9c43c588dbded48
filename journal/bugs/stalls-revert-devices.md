# stalls-revert-devices

**Found by** CI. Three of the [relay drills](relay-dies-after-restart.md) had reversions while the simulator ran 177 to 739 ms late at p99. The case then gave no verdict, and was played again.

**The wrong guess** was that one short stall reverts devices. In the deterministic simulation, a stall of all servers or a silence of all devices of up to 1.2 s reverts none. There were two causes.

**The drills lacked cores.** Each had one, and takes two when its whole fleet greets. Beside two busy loops on two cores, the simulator was 60 to 200 ms late *in the median* for two seconds, on the way up and again on the way down.
Votes count for 150 ms and a command for about 200, so 2% of the devices applied one. To take older ones would break the fence, so those reversions are right. The six drills now run after the other cases, with two cores each, and any reversion fails them.

**Stalls in a row starved the estimator.** After 270 ms without votes it waited 200 ms for all members, and each stall began that anew. Servers that stood still for 300 ms of every 500 never signed a command.

**Fix:** if the first quorum to return bears out the estimate that the devices still hold, it is renewed at once (`Estimator::is_unchanged`). Any other estimate waits for all, as before.

**Cost:** liars that are heard first after a stall can keep up a response for 200 ms more, and start none. CI's cases take one drill's time longer.

**Tests:** `all_servers_may_stall_again_and_again`, in which every device reverted without the fix, and `after_a_silence_the_first_votes_renew_only_what_devices_still_hold`.
