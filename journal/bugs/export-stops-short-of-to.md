# export-stops-short-of-to

**Found by** a tester of the clients, in 0.5.0.

**Shown.** With `--to` 10 s ahead, two adjoining exports exited 0, and had 51 of 100 windows.

**Cause.** `Selection::new` cut the range at the cluster's time.

**Fix.** The export waits for its end. One that is over 5 minutes ahead is refused at once, or with `--allow-missing` cut with a warning. A report still ends at the present, which its title says.

**Test.** The case of this name, which is wrong on 0.5.0. Also `an_end_that_is_ahead_is_kept_if_it_is_near_and_else_refused_unless_missing_time_is_allowed`.

**Cost.** A script that used a far `--to` to mean now must leave it out.
