# ambiguous-schedule-is-booked

Found by an outside test of 0.6.0.

**Showed:** in a file with semicolons, `1,200` was booked as 1.2 MW. A row from `T08:00-09:00` was booked at 17:00.

**Cause:** the fixes of [thousands-read-as-decimals](thousands-read-as-decimals.md) and [morning-span-read-as-offset](morning-span-read-as-offset.md) refused a form only where the file spoke against it.

**Fix:** the file must speak for it. A mark before three digits is a decimal mark if another row has it where it can't part thousands, or if it is a point and commas part the fields.
A start whose offset could be its end is refused in a row that has no end.

**Cost:** a file with semicolons whose only fractions are like `1,125` must write `1,1250`. A start such as `T04:00-05:00` needs an end, or its seconds.

**Test:** `audit/cases/orders/ambiguous_schedule_is_booked.py`.
