# restored-relays-silence-themselves

**Found by** a tester of the operator's tools. After a restore on other machines, the old relays' addresses were forwarded to the new ones. Those then served no device for 40 s.

**Cause:** they send the old addresses the word that the cluster has been restored, and so got it themselves. While the time is tentative, that word's version is ahead of their own roster's.

**Fix:** a relay heeds only a word that is ahead of the one which it sends itself.

**Test:** `only_a_later_history_at_a_relays_address_replaces_it`, which fails without the fix. The tester's restore was not played again.
