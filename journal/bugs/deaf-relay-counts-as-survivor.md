# deaf-relay-counts-as-survivor

**Found by** a tester of devices and clients.

**Showed:** a firewall dropped datagrams to one of two relays. `status` said that relays would survive the loss of any site. The other relay's site was lost, and every device fell to its default.

**Cause:** only the coordinators looked whether a relay hears its devices, and they told nobody.

**Fix:** aggregators get the same reports, and apply the same rule (`core/src/deaf_relays.rs`). Such a relay is no survivor, and has `nordlicht_relay_deaf`.

**Test:** `a_relay_that_hears_none_of_its_running_devices_does_not_count_as_a_survivor`, and the tester's case.

**Left:** it takes 50 s to notice, also after an aggregator's start, since a device need greet its relay only every 40 s.
