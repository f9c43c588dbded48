# unheard-gateway-hides-refusal

**Fixed. Found by** a tester of devices and clients, as a lead.

**Shown.** A moved device is refused under its former seat, and that seat's gateway then hangs. `/v1/devices/{id}` gives `last_refusal: null`, with a `watched_since` from before the refusal.

**Promise.** Unknown is never shown as empty.

**Cause.** For a device that is reporting, the gateways that didn't answer were left out, also of `watched_since`.

**Fix.** It is then the present time.

**Test.** The case of this name, which is wrong on the build before.
