# own-column-is-read

**Fixed.** Found by a tester of the clients and connectors.

**Shows:**

- A schedule's column `# hold_s` with the value 5 makes FFR hold for 5 s instead of 30, without a word. A column `# end` made a quarter of an hour into eight hours.
- A file with `mw` and `# MW` is refused, as naming `mw` twice.
- A file with `volume` and `€/MW` needs `--force` for its unknown column. With that, the price of 14.5 is booked as 14.5 MW.

**Breaks** `docs/operate/products.md`: any column that starts with `#` is "your own". The refusal of an unknown column advises that mark.

**Cause:** `Header::of` (`crates/sheet/src/lib.rs`) drops all but ASCII letters and digits from a heading before it matches it. `from_csv` looks for the `#` only in those that matched nothing.

**Fix:** a heading that starts with `#` matches no column, and `/` and `%` count as letters. Only a first column that the header needs may have a `#`, as in `# device,feeder`.

**Test:** `audit/cases/orders/own_column_is_read.py`.
