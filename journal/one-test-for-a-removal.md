# One test for the removal of a gateway

Five fixes had each added a check to removals, and most of them asked less of a gateway that was down. A restart of 3 s is enough to be down, and `node remove` retries twice a second.
So it slipped through [with the only copy in a site](bugs/restarted-drainer-leaves-copies-in-one-site.md), and [with the only sound copy](bugs/removal-leaves-bad-object.md).

| Option | Outcome |
|---|---|
| Extend the grace for restarts from logs to files | The loss moves to the eleventh minute, and to a gateway that stopped just before its drain |
| Always ask for `--force` if it is down | Operators would learn to give it, and it also overrides real losses |
| Ask what would be left, whatever the gateway's state | Chosen |

`judge_removal` wants two copies on gateways that run and stay, or one beside the archive. They must be in two sites if the gateway adds one, and those that stay have two.
Being down decides only whether `--force` overrides that. Holders that drain don't count, so two removals can't rely on each other.

It is asked before the order is logged, so old entries keep their effect and no format changes. It needs no clock, and `Absences` is gone.

The same mistake was in three more places:

- The drain of a site's last gateway or aggregator needed `--force` only while that node ran, and [another node's absence](bugs/absent-node-waives-force.md) waived it too. A drain is now also judged as if all ran.
- A removal stopped waiting for a neighbour that had been away for `repair_after_s`. Now the operator gives that site up, by draining the neighbour.
- After the same time, a drain deleted the copies that were the only ones in their site. They now stay until the removal.

Coordinators, controllers and relays that are down still go without force. They hold nothing that their return would save.
