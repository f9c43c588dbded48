# skipped-announcement-wedges-roll

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** step 2 of `rotate devices` was not rolled, and step 3 was. gateway:0 refused the keys that all devices still used. That roll and one of the relays each waited in vain, on `gateway:0 serves no device ... check its public port`.

**Cause:** the aggregators saw a node that is behind the relays, but none that is ahead of them.

**Fix:** `cannot_spare` says that such a gateway `has only keys that no relay announces yet; restart the relays`, and a roll then takes the relays. The first roll still waits at the second gateway, and shows those words meanwhile.

**Test:** the case of this name.
