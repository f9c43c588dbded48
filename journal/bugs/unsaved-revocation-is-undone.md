# unsaved-revocation-is-undone

**Open. Found by** the [outside checks of 0.6](../checks-of-0.6-saved.md).

**Shows:** a restore undoes an enrolment that no surviving gateway has saved, and nothing says that there was one. A revoked device gets acks and commands again. There are two ways, without an archive:

- One gateway of three is down at the revocation, and the other two lose their disks with the coordinators. Their readings are named as lost, and the revocation is not named.
- The revocation is forced while every gateway is down. Without `--force`, and with a crash just after `Done`, it did not show in one run each.

**Cause:** any one offer passes for whole. The coordinators can't tell whether its gateway ran until the failure.

**Ways out:** for the first, find `NoRoster` whenever `lacks_a_pair` holds and the archive is not the source. Most of that time is in a possible loss anyway. But its advice, to repeat every enrolment, would be wrong
in the usual case, so it needs a finding of its own. For the second, let `Done` say that no gateway has saved the change. Waiting with `Done` until two gateways have saved it doesn't end the first, where two had.

**Done so far:** the audit log said "orders are undone, but no enrolment". It, `status`, the console and the preview of `resume` now say that only saved enrolments are kept, and the manual says which to repeat.
The preview had still told the operator to repeat every enrolment, which lets an old move undo a newer one.

**Test:** the case of this name plays the first way.
