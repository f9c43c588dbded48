# Valid readings were refused around a move

**How it showed.** Readings of a device that was enrolled all along were refused as `not_enrolled` if it was moved twice, or moved and rebooted before the move counted. If it was moved and then revoked, they got no last verdict.

**Cause.** A welcome names only the newest seat, or none, and a gateway judged a reading by the term of the seat that it named. Firmware can't ask for an earlier seat.

**Fix.** On the servers, for the firmware of 0.3. A gateway that gets a reading from outside its seat's term asks a coordinator for the device's seats (`gateway/src/misseated.rs`). It tells the relays which seat the device needs next, and 40 ms later gives verdict 5. The relays name
that seat and its gateways in their welcomes for up to 25 s (`relay/src/detours.rs`), so the device walks through its seats. Region, rank and commands stay those of its newest seat, and a revoked device gets none. A device that is reinstated now gets
verdict 5 on its old seat too, where those readings were refused.

**What failed.** Gateways first forwarded such readings to the owner of the right seat, and passed the verdict back. Everything was saved on the right feeder, but the ack named the wrong seat, which the outside check rightly rejects.

**Tests.** The two in `gateway/src/misseated.rs`, and that of `relay/src/detours.rs`. They use the new types, so they can't run against the old code.

**Cost.** Verdicts 4 and 5 come about 100 ms later, and 1 s later without coordinators. A gateway asks about at most 2,048 devices at a time, once for each version of the roster.

**Left.** A device that is revoked after it has got verdict 5 for all its readings, and before its next welcome, is led on only by its next reading. While no coordinator is up, a reading from before its seat's term gets no verdict, and is sent again.
