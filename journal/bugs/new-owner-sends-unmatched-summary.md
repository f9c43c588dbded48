# new-owner-sends-unmatched-summary

**Fixed.** Found by the outside check, once its promise `summaries` was as strict as it had first been.

**Shows:** in the plan `handovers` with seed 10223, devices could not match 665 summaries, among 247,094 readings. They come in bursts of one for each device of a feeder, just after it has moved.
Every reading was acked and exported once, so the cost is at most a retry.

**Cause:** a new owner reads its sums from the log. Once that had ended it sent them, whole or not, in case the log had lost readings. But the former owner's last readings enter the ledger meanwhile, so the bits named more than the sum had.

**Fix:** sums that aren't whole give an empty summary. A device whose reading stays unanswered sends it again, and that is compared with the log, as after a wrong summary.

**Wrong guess:** that the device counted readings which the new owner lacked, so that no fix was possible. The check compares a summary only with its own bits.

**Test:** `audit/cases/saved/new_owner_sends_unmatched_summary.py`, by name.
