# How a file says what it may lack

**Problem.** Warnings went to the terminal, and the file lived on without them. With `--allow-missing`, neither a settlement nor a report mentioned 0.6 s of lost commands. Recent exports [missed backlogs](bugs/backlog-passes-in-silence.md) without any word.

The hard part is CSV. It has no metadata, rows are written before all doubts are known, and a missing row has no place for a mark.

| Option | Why not |
|---|---|
| Refuse a range that is not `final` | Every export of the last half hour would fail, and programs that follow the manual with it |
| A file beside it | It gets separated from the data |
| A comment line, or a last row of another shape | Breaks ordinary readers |
| A column `final` for each row | A feeder without rows has no mark, and that was the case that was found |
| The same value in every row | Needs a second pass over gigabytes |
| **A last column with the caveats so far, and the last row held back** | Chosen. One pass, the same in both formats, and `not_final` is nearly always known from the first row |

Parquet also has them in its metadata. A CSV file without rows has them in the column's name, where they can mislead no reader of rows.
One shared `Caveats` replaces the lists of warnings that each export returned, and three that were printed at once and reached no list.

Settlement needs more than a mark on the file, so each quarter has `unlogged_s`. A page of commands names gaps for all asked regions together, so that is an upper bound for one region.

**Tests:** `a_caveat_that_is_found_after_the_last_row_is_in_the_file`, and the cases `evidence-forgets-its-gaps` and `backlog-passes-in-silence`.
