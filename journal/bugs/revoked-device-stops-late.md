# revoked-device-stops-late

**Found by** a review of the fix of [revoked-device-follows-on](revoked-device-follows-on.md).

**Showed:** a device is revoked while its gateway, which has not heard of that, goes on acking. It should stop within 23 s. On a long ticket it took 43 s, and up to 120 s if one of its relays was dead too.

**Cause:** it learnt of nothing until it greeted, which a long ticket has it do every 40 s. And one relay's word didn't count against a gateway's, since a refusal named no version by which to tell who had the old roster.

**Fix:** a relay that gets the new seat table prompts the device to greet, five times at 4 s apart (`relay/src/dismissals.rs`). A refusal names the relay's map version, and a current one is believed by itself.
A welcome from an older map doesn't take it back.

**Weighed:** ending long tickets doubles most hellos, and still leaves 23 s. A prompt that itself ends the order would be wrong for a device that has been reinstated since, and could be replayed.

**Cost:** it needs new firmware. That of 0.5.0 ignores the prompt and the version, and no server can take back a single ticket. A replayed prompt brings one greeting in 3 s.
A relay prompts 3,200 devices a second, so in a larger revocation some learn of it only at their next turn.

**Tests:** the case `revoked-device-stops-late`, in which all ten devices obeyed on without the fix. `a_revoked_device_that_is_prompted_stops_within_seconds` [replaces](../changed-tests/prompts-and-tickets.md) the known issue's test.
