# Gateways keep memos for a restore

Since 0.6.0 the memos say nothing of enrolments, since [the roster never goes back](roster-never-goes-back.md).

Six bugs had one cause: restored coordinators could not know what they had forgotten. They guessed from what the operator did next, and so took an enrolment
that was not repeated for one that never was, and a gateway that had been drained for one that had died.

Every acked reading is on a gateway, so a gateway whose readings survive can also say what the cluster knew. The leader sends each a memo whenever that changes:
each feeder's last enrolment and last move, the gateways, the losses, the founding, and whether files have been archived. A gateway saves the bytes, and hands them
back with the inventory of its disk. So the catalogue learns a memo in the very entry that lets that gateway's copies count (`history/memos.rs`, `catalogue/recalled.rs`).

- **One memo for each history**, of the last 16. With a single file, a first restore would overwrite what a second restore of the same backup needs.
- **The newest decides** about gateways and losses, since a gateway that was away has an old one. Undone enrolments add up.
- **It brings back no order.** A whole roster takes 80 MB, and a stolen gateway could forge one. A forged memo can only mark the undone time as `stale` or lost, withdraw
  a loss of that time, or have a rehearsal's files taken over.

**Cost:** a file of about 60 kB at 2,400 feeders, with two fsyncs, on each gateway for each enrolment, loss or change of gateways. The catalogue's new part follows the
state in a snapshot, so earlier snapshots open as they are.

**Left:** a memo is saved within a few tenths of a second, and not before the order is confirmed. Gateways of 0.3 have none, and a full disk takes none.
The earlier guesses still hold for those cases.
