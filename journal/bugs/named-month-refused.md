# named-month-refused

**Shows:** `schedule load` refuses a file whose dates are written as `15 Jan 2027`. It names the line, and changes nothing.

**Cause:** it reads only dates in figures, such as `2027-01-15` and `15.01.2027`.

**Test:** the case `named-month-refused`.

**Fix:** months may have their English names, which `a_month_may_have_its_name` tests. A time is no longer parted from its date at the first space.
