# check-passes-three-relays

**Fixed.** Found by a new user's trial, with a second fault of the same check.

**Showed:** `config check --devices 4000000` passed three relays. And following its advice on disks gave "lasts 7 days, not the 7 days".

**Cause:** it sized relays by cores and bytes, but their links fill by datagrams. And it rounded the advised size to the nearest, so half of the time down.

**Fix:** on separate machines, each of six surviving relays got up to 120,000 datagrams a second from 4 million devices in a flood, which is 0.036 for each reading. Links were full from 110,000 on.
The check allows 100,000, so 4 million need 12 relays in three sites. The advised count allows for the lost site's share, which a plain ratio did not: that gave 11, and would have warned again.
Advice is rounded up, and how long something lasts is rounded down.

**Tests:** `following_the_advice_on_disks_ends_the_warning`, and the sizing test beside it.
