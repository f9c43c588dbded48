# named-month-refused

**Open.**

**Shows:** `schedule load` refuses a file whose dates are written as `15 Jan 2027`. It names the line, and changes nothing.

**Cause:** it reads only dates in figures, such as `2027-01-15` and `15.01.2027`.

**Test:** the case `named-month-refused`.
