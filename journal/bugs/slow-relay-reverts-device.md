# slow-relay-reverts-device

**Open, and not reproduced.** The manual listed it as a limit.

**Showed:** in one of over 550 simulated runs, a device fell to its default for a moment while one of its relays was slow, or cut off from the other. The seed is not on record.

**Tried:** 450 deterministic runs in which one relay's messages to or from other nodes were lost, or 150 ms to 2 s late, for 4.5 s. And one drill of 0.5.0 with 2,000 devices, and four such faults of 10 s. No device reverted.

`one_relay_may_be_slow_or_cut_off_on_any_of_its_links` now looks for it in CI. It loses or delays any set of a relay's links, also those to the devices, for up to 22 s. No device reverted in:

| Seeds | With |
|---|---|
| 400 | The code as it is |
| 300 | Tickets of 9 s |
| 250 | Those, delays of 0.1 to 2.4 s, and bundled devices that greet by turns |

Nor did one in [2,700 runs of direct devices on lossy links](../thrift.md), beside a relay that was dead or mute, or whose commands came too late.

[takeover-uncounts-new-tickets](takeover-uncounts-new-tickets.md) and [split-reverts-devices](split-reverts-devices.md) would each explain it, and these runs had their fixes. Nothing shows that either was its cause.

On separate machines, a relay that its host made stutter [delayed its regions' commands](../four-million-in-three-sites.md) by up to 55 ms. That has no test either.
