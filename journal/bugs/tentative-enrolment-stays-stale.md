# tentative-enrolment-stays-stale

**Open. Found by** seeds 2002 and 2017 of the [stories](../stories.md). Release 0.6.0 has it too, and the manual then listed it as a limit.

**Shows:** devices are enrolled after a restore, while no device has been heard and the time is tentative. Their feeders' windows stay `stale` for good, from the enrolment's date to the step of the time. The mark errs on the safe side.

**Cause:** the enrolment [is dated just after the last saved reading](tentative-restore-backdates-enrolment.md), which may be long before it was given. Windows in between may have been published with the old number of devices.

| Option | Verdict |
|---|---|
| Refuse enrolments until the time is sure | Only an enrolled device can make it sure, and a restore may have undone them all |
| Date the enrolment again at the step | Gateways have saved that roster, and a roster never goes back. It needs a new format |
| Lift the mark once that time is counted | The windows would then say that devices were enrolled hours before they were |

None of these was built.

**Test:** `known_tentative_enrolment_stays_stale`.
