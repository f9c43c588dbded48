# quarter-billed-twice

**Found by** a tester of the products, in 0.5.0.

**Shown.** `export products --from -2m --to -1m` and `--from -1m` both had the same minute.

**Cause.** There were two rules. A range up to now was rounded down, to spare a wait, and every other one up. Each rule adjoins itself, and their tests asked no more.

**Fix.** One rule, in `Selection::prepare_export`: an export has the windows that start in its range.

Rounding all ranges down would adjoin too, with no wait. But the manual promises the windows that start in the range, and files of 0.5.0 would overlap the first new ones.

**Test.** The case of this name, which is wrong on 0.5.0. Also `a_range_up_to_now_adjoins_the_one_before_it_and_the_same_range_an_hour_later`.

**Cost.** An export of minutes up to now waits up to 61 s again.
