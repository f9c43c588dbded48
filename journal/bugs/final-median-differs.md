# final-median-differs

**Found by** a tester of windows and pages.

**Shows:** with widely spread meters and wiped aggregators, `median_hz` of `final` windows differed between two reads, once by 46 mHz. Counts and sums were the same.

**Cause:** a window's median is merged from a summary of each block, and so depends on how its readings were divided among commits. Counting again reads other blocks: those of a sealed file, or of the other holder.
Both results lie among the meters that agree.

**Why it stays:** the two agree only if the median doesn't depend on the blocks. A file can't give the first result again, since it doesn't keep the commits. An exact median needs every frequency of ten minutes in memory,
16 times the ledger's bits, or a second decoding of every reading before its window is `final`. Aggregators would also have to take other totals for the same revision. Neither was built.

**Test:** `known_final_median_differs` in `gateway/src/recount.rs`.

**Ended** by [closed periods](../closed-periods.md). A final window is counted only from sealed files, which is the second decoding that was shunned above, and it replaces any other count. The test is `the_totals_of_a_file_depend_neither_on_the_commits_nor_on_what_the_log_and_other_files_have`.
