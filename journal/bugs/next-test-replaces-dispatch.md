# The next test of `prequalify` replaces an operator's dispatch

`prequalify` gives one order for each test, and polls the status to see whether another order has ended it. Windows are published later than an order ends,
so it ignored the status in a test's last 2 s, and it didn't look between two tests. A `clear-dispatch` in that time ended nothing, and the series went on
moving power. A dispatch was confirmed, and then replaced by the next test. It was found by reading `await_end`.

A closer poll would only have narrowed the gap. Now each test after the first is sent with the map version of the one before in `If-Match`, and is not tried
again after a 412. So the coordinators refuse it if the region has had any other order. The cost is that a harmless order, such as a new default limit, ends the series too.
