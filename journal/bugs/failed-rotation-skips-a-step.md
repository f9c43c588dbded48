# failed-rotation-skips-a-step

**Found by** a review of the deployment, in 0.3.0.

**Showed:** after a `rotate command` that failed, the retry took step 2, and devices refused every command.

**Cause:** the advanced keys were saved before anything else could fail.

**Fix:** the cluster file is checked first. `keys.toml` notes a step as unfinished until every file is written, and the next run of that
kind finishes it and takes no other.

**Tests:** `a_rotation_that_fails_is_finished_by_the_next_run_and_not_passed_over`, for all four kinds. It was not run against the old code;
the case was right afterwards.

**Left:** a kill between the last write and the printed text still loses that text.
