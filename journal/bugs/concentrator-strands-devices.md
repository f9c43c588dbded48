# concentrator-strands-devices

**Found by** a review of control, in 0.3.0.

**Showed:** a device that doesn't vote was in its default for up to 20 s after a quick restart of its concentrator. A device on a feeder that
the concentrator didn't list was never acked.

**Cause:** each start took a new port towards the relays, whose subscriptions then led nowhere, and such a device greets only every 20 s. The readings of
unlisted feeders were dropped but their hellos passed, so the device saw no reason to go direct. A restarted relay also borrowed its partner's listeners for
23 s, though such a device greets it only every 40 s.

**Fix:** the port follows from `listen`. Every feeder is served: headers can't be checked there, so the list kept nobody out. The loan lasts 43 s.
All three work with existing firmware.

**Tests:** `it_serves_any_feeder_asks_for_regions_and_keeps_its_relays_subscribed_across_a_restart`, `borrowed_listeners_get_one_copy_each_until_the_loan_ends`.

**Cost:** a listener that has left gets copies from a new relay for 20 s longer.

**A concentrator that reaches the relays and no gateway** still kept its devices, whose readings waited and could expire. Silence can't tell that from gateways that are down,
and a fleet that went direct would bury them. Now a device without acks sends a single reading direct every 10 s. Three acks for such trials, with none for any other reading, take its readings
past the concentrator (`device/src/device/bypass.rs`). The relays see no change. Tests: `device/tests/rules/bypass.rs`, and the drill `audit/scenarios/concentrator-without-gateways.toml`.
The way is found within 22 s. While gateways are away for over 8 s, their devices send half as many datagrams again as their bundles take. Firmware of 0.3 still waits.

**One that reaches the gateways and no relay** left its devices in their defaults, since they tried no direct hello while acks came. A device without an order now makes every 8th unanswered try direct,
and votes that way once it has worked twice: `it_subscribes_and_votes_past_a_concentrator_that_reaches_its_gateway_and_no_relay`. One that doesn't vote needs up to 30 s.

**Not done:** a device that doesn't vote could greet when commands stop, which would cover a NAT that gives the concentrator a new port. But any pause of the
controllers would then bring a hello from every device of the fleet.
