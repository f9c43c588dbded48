# Previews of orders

## The problem

The console worked out each order's consequences itself, in `consequences.js`, from the last status. Three rounds of fixes had each added a rule to that copy
([1](bugs/dialogs-untrue.md), [2](bugs/open-dialog-acts-on-newer-order.md), [3](bugs/arming-misses-resume.md)), and a tester of 0.5.1 still found [nine faults](bugs/dialogs-differ-from-cluster.md). They had two causes:

- The copy differed from the coordinators' rules. It knew neither that a disarming ends a test, nor that a dispatch in a disarmed region is refused.
- Nothing tied the confirmation to the dialog. `If-Match` guards an order's own subject, and a schedule and a test are different subjects. Over a stream the page sent no version at all, since each setpoint would have outdated it.

## Who says what an order would do

| Option | For | Against |
|---|---|---|
| Mend the copy | Small | The fourth time |
| A coordinator applies the entry to a copy of its state | Exactly the same code | It would run on the thread that renews leases and takes the stop, and a schedule has up to 280,000 rows. Coordinators don't know the reserve |
| **An aggregator applies the same function to a copy of the settings** | It has the settings and the reserve, and threads of low priority | The rules had to move to `core/src/orders.rs` |

A preview is the order's own request with `?preview=true`, so it passes the same parsing and the same checks. An aggregator of 0.5.1 refuses the parameter, and so never takes a preview for an order.

The words know no order. `query/in_force.rs` lists the orders that some settings hold, and `query/consequences` compares two such lists. A new rule therefore shows in the dialogs unasked. The table of orders in force is the same list.

## What refuses a confirmation

| Option | Why not |
|---|---|
| A hash of the region's settings | A stream changes them every few seconds, and they don't name its sender |
| Search the audit log since the preview | It has only 8 rows of a schedule, and leaves out a sender who returns after another |
| The subjects' dates | They show that two senders have streamed, and not which of them the dialog showed |
| Check before proposing | Another order can enter the log in between |
| **Keep each region's last change in the state, and check as the entry is applied** | Chosen. It needs format 6, and costs two small maps |

A stream counts as changed when it starts, restarts or gets another sender. Three exceptions keep an operator in charge:

- The aggregator and the coordinator both drop the condition from an emergency stop. Its dialog doesn't wait for the preview, whose space is reserved so that the button can't move. The preview takes none of the room that is kept for stops.
- No stream refuses a disarming, and its dialog goes ahead after 2 s without a preview. Another order does refuse it, since a disarming ends a test for good.
- In a suspended region a change of sender doesn't count, or two senders in turn could block a resume.

The confirmation still has a `Given-At`, of the moment of the click. Without it, an End that a proxy held for an hour would end the stream's later setpoints.

## Costs

- A dialog waits up to 0.2 s for proof that the aggregator has the last orders, and 2 s if that aggregator hangs. A schedule's file is sent twice.
- While two senders stream to one region in turn, its other dialogs are refused. The operator can disarm, stop, or use the command line.
- Time alone changes nothing: a dialog that names a setpoint is still taken after that setpoint has lapsed.
- In format 5, during an upgrade, the preview's version counts as `If-Match`, which is the guard of 0.5.1.

None of these times was measured; they follow from the constants.
