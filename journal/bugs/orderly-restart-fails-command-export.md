# orderly-restart-fails-command-export

**Showed:** a tester of this round's fixes. 10 of 12 orderly restarts of a controller left a gap of 0.4 to 0.8 s in the command log for good, so `export commands` exited 2.

**Cause:** the controller exited at once, and never answered for its last windows or the rest of its promises.

**Fix:** after its goodbye it signs nothing, and answers the aggregators for 0.9 s more.

**Test:** only the tester's case, which now has no gap in 12 restarts. A test in CI would depend on the aggregators being scheduled within that time.

**Cost:** a controller takes 0.9 s longer to stop. The takeover doesn't wait for that.

**Left:** stopping the aggregators together with the controllers still leaves a gap.
