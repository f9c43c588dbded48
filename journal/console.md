# The console

It showed data, and left the conclusions to the reader: with every controller dead, nothing on a small screen was red.

| Problem | Options | Choice |
|---|---|---|
| Banners moved the rows under the pointer | Float them over the page; put them at the bottom; reserve their space | Reserve two lines. Floating ones hide what they are about. More scroll, with a count |
| A routine move raised a banner | Ask the servers why; wait | Each condition has a time for which it must hold: 1 s for a lease, 30 s for a single copy |
| An old frequency beside a new order looked like the wrong sign | Delay the order; show the controller's frequency | All large figures are of one window, and the order comes with the frequency that it answers. Delaying still disagrees in the window of a step |
| The stop died with the page's aggregator | Links to the others; try them in turn; all at once | All at once, under one idempotency key. In turn, a hung one costs its timeout |
| One button was both stop and resume | | Two. The stop is always there, because a page that is frozen can't know that it is set |

Calling other aggregators needs CORS and a wider `connect-src`. Any origin is allowed: the API takes no cookies, so a foreign page has
nothing to borrow. With that in place, reads could fail over too, and the links went.

Looking back is limited to 1,500 points, so the step follows from the span. A day of twelve regions is 17,000 aggregates.

The screenshots found what the assertions didn't. Marks were cut to "PA" in narrow tiles, the only time axis was below the first screen,
a reserve that no device had reported showed as 0.0, and "every region is under control" stood above a table of partial windows.

On a starved machine a feeder at 3,000 times its limit raised nothing for a minute. I take the cause to be that its readings came and
went, so the condition never held for 2 s on end. A lull of under 3 s now ends no condition.

## Orders with values, and their authors

The console could only arm and stop. It now gives every order of an operator but a stream, which needs a program. One type describes an order, so all share the dialog and the alarm for one that is not confirmed.

An order's author could have been kept in the settings, which every node gets, or be found in the audit log. The log won: an entry names its subject, and the page keeps the last for each. It shows an author only
while it has read the log up to the status that it shows. The price is that a page reads the whole log when it opens, which is 100 requests at most.

Orders other than the stop went to one aggregator, so a paused one cost 12 s and a failure. They now go to the others after 2 s, under the same key.

Not built: a band from the least to the most frequency in the long views. Stored minutes have no such figures, and a day of seconds is a million windows.
