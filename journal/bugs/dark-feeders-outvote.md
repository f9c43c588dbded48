# dark-feeders-outvote

**Found by** a review of control, in 0.3.0.

**Seen.** With two feeders of three long without power, 5 edges of 28 took 460 ms.

**Cause.** A feeder counted as agreeing with the estimate while it had no far votes, which a silent one has for good. Whenever a proof took over 20 ms, the live feeder was named a dissenter, and only the census was left.

**Fix.** Only feeders that have voted in the last 700 ms are weighed.

**Tests.** `dark_feeders_do_not_outvote_the_live_one`. The drill that showed it passes.

**Cost.** None. Dark feeders no longer help to silence a live one that lies, but a majority of the meters heard has always decided.
