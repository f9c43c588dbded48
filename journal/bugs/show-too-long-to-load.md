# show-too-long-to-load

**Found by** a tester of the reserve products, in 0.5.0.

**Showed:** `schedule load` refused the 40,320 rows that `schedule show` had printed. It also refused `15 Jan 2027`.

**Cause:** a file could have 35,000 rows, and the cluster holds 280,000. Dates were split from times at the first space.

**Fix:** the limit of rows follows from what the cluster holds, and months may have their English names.

**Tests:** `a_week_of_five_products_in_twelve_regions_is_one_file`, `a_month_may_have_its_name`.

**Cost:** one entry of the log can be eight times as large.
