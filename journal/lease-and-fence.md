# The lease and the fence

## The problem

A successor's first command must be applied within 500 ms of a controller's fault, even if Raft's leader has just died,
and from then on no command of the old holder may be. Commands also need about 200 ms of life to reach slow devices,
and a lease must not lapse when a process is kept waiting for 100 ms. A promise of 400 ms, renewed every 50 ms, leaves
350 ms for the last two and 100 ms for the first command. `docs/concepts/safety.md` has the rules and the argument, and
`delayed-holder.md` what a delay does to them.

## A majority's lease against a lease in the log

Both were built. In the second (`4c37381`, "Try keeping leases in the Raft log"), only the leader answers, it commits
each claim and renewal first, and a new leader lets every lease in the log stand for one more term. The controller's
side and the timers are the same. Raft's heartbeat is 50 ms and its election timeout 150 to 300 ms.

`cargo test --release -p nordlicht-coordinator -- --ignored --nocapture leases` runs three real coordinators on loopback.
The two ran side by side on a busy, shared machine. Figures are least / median / most of 20, in ms, up to the moment
when the successor holds the lease.

| | Majority | In the log |
|---|---|---|
| Takeover | 355 / 377 / 401 | 356 / 390 / 406 |
| Takeover when the leader dies too | 353 / 380 / 402 | 865 / 967 / 1,057 |
| No lease, after only the leader dies | 0 / 0 / 0 | 128 / 186 / 290 |
| No lease, in 1.3 s during which every fsync takes 500 ms | 0 / 0 / 0 | 843 / 921 / 980 |

With a healthy leader they are equal. The log loses wherever the leader or the disks are the fault, and it loses for
all regions at once. An election that fitted into 100 ms would misfire under the very jitter that leases must bear.

## Smaller choices

These were reasoned and then tested, not measured against each other.

- **A renewal may pass below a claim that lost.** The plain rule, never to renew below the highest epoch known, lets one
  standby's failed claim shut one coordinator to the holder for good. The next fault would then lapse a healthy lease.
  The holder never renews after a lapse, so its renewal proves that no higher claim has won.
- **Releasing.** A controller that can send but not hear keeps renewing until its own lease lapses, and the last of
  those promises would stand for 400 ms more: 800 ms in all. Its next request now says that it holds nothing. The same ends a
  split vote at once. If a release also freed the coordinator for *renewals*, a late claim could complete its majority under
  a live lease; the model keeps that variant, and its counter-example has 16 steps.
- **Requests echo the coordinator's clock.** Otherwise a claim could collect its promises seconds apart, from a paused
  coordinator's socket, and "the instant of the grant" would mean nothing.
- **Standbys stand in line,** 20 ms apart, in an order that differs by region. It spreads regions without a message
  between controllers. Leases are never moved to even the load.
- **Epochs are bounded twice,** by Raft's reservation and by the cluster's age. `disk-guard.md` says why one bound is not enough.

## The model

`crates/lease/tests/model.rs`, on stateright 0.31. All timers count down, so it needs no horizon.

| Case | States |
|---|---|
| Three coordinators, two restarts | 1,004,388 |
| One coordinator becomes three | 2,211,100 |
| The same with a restart | 8,285,136 |
| Three become one | 6,194,440 |
| Three epochs, one restart | 2,550,490 |
| One of three is replaced | 113,530,817 |

CI runs the first two. The last was once given up at 6 GB. It needs 7.3 GB and 35 CPU-minutes, and has neither restarts
nor releases. Sorting like coordinators cut an earlier form of the first case from 4,746,048 states to 920,328.

With rising pairs alone, the counter-example takes 11 steps and no fault but a delay: controller 0 signs, its lease runs
out, controller 1 gets its majority, and the device applies the old command. The model found no fault in the rules. Its
one alarm was in its own book-keeping, which counted a claim twice when it won under the old voters and then under both sets.

## Sources

The rules that the timer starts at the request, that a restarted grantor sits out a term, and that a renewal names its
lease come from PaxosLease and its 2026 revision (github.com/mtrencseni/paxoslease-revisited-2026). They reached this
project through a summary, and the originals were not opened for this page. The model has a variant without each of
the first two, and one that renews after a lapse. openraft 0.10.2's source was read for its election timing.
