# Changed test: refuted holds

`a_held_response_is_not_given_once_the_meter_has_refuted_its_event` demanded that a meter at 49.651 Hz refutes a hold that fired at 49.6. That is [the bug](../bugs/averaging-meters-refute-true-ffr.md).
It now checks both sides of 49.95 Hz, keeps its other rows, and also demands that a true fall in a refuted hold is answered.

**A second reader** has checked the diff, and agrees.
