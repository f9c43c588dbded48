# report-says-not-reached

Found by a tester of the products, in 0.5.0.

**Wrong answer.** The frequency falls over 20 s, and the batteries give 5% more than asked.
The report's event has 0.100 MW asked and 0.105 delivered, and "not reached" for both 50% and 90%. 3 of 3 runs.

Breaks power.md: a response time is empty only "if it was not seen to deliver that much".

Cause: `Event::response` (`export/src/report/events.rs`) gives no time if a level was delivered over one window before it was asked. `page.rs` prints that as "not reached".

**Test:** `audit/cases/answers/report_says_not_reached.py`.

**Fix:** a level that is delivered early takes 0 s, if half of it had been asked by then. With less, it is still taken for relief, and the page says "given unasked". It says "not reached" only of a level that wasn't.
`devices_that_are_a_little_ahead_of_a_ramp_take_no_time` shows it.
