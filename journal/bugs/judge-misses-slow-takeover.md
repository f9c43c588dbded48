# judge-misses-slow-takeover

**Found by** the audit's `true_report`, in a void run of `owners-site-split`.

**How it showed.** The report stated a longest takeover of 484 ms. The audit found one of 3 s, after a site was paused.

**Cause.** The judge left out a takeover if the old holder "carried on", by any command of its epoch that was received over 500 ms after the fault.
A simulator or a drill that stalls for that long makes a halted holder look so. That run's record is gone, so this is by reading: it is the
one rule found by which the judge skips a halted holder that the audit times. The run was void, so its 3 s says nothing of the servers.

**Fix.** A halted holder carries on only by a command from after its fault has ended.

**Test.** `a_halted_controllers_last_command_hides_no_slow_takeover` stages that record.
