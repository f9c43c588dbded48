# charge-ceiling-ignored

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** A battery is at the 80% that its owner allows, as `SoCMax` and `SocRsvMax` of model 802 say. The reserve down has its 4,000 W, and full activation gives nothing.

**Promise.** The reserve is what full activation gives.

**Cause.** `Follower::percent_left` takes 96.7% for the top of every battery. The agent reads the lower bound of model 802, but not the upper ones, and no config key sets one. The room for energy is counted up to 96.7% too.

**Fix.** The lowest of `SoCMax`, `SocRsvMax` and the config's `ceiling_percent` is the top. Likewise the highest of all lower bounds is the reserve, where it was the first.

**Test.** The case of this name, which is wrong on the build before.
