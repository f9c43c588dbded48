# Changed tests: an enrolment that was put off

| Test | Before | After | Why |
|---|---|---|---|
| `an_enrolment_that_was_put_off_is_tried_anew_under_its_id` | The very same entry entered the log again, and had to act | The entry has the same id and a new attempt's number, as a client's next call has, and must act | The very same entry is what [acted after its refusal](../bugs/refused-enrolment-acts.md). A new test demands that it doesn't |
