# A slot took a second reading while a former holder had the first

**How it showed.** In seeds 1044121, 1065273 and 1076505, a rebooted device's misdated reading was saved in a slot whose earlier reading was only on a third gateway. In the last two that one was acked. Sealing keeps one of the two.

**Cause.** A slot from before a gateway's start counted as free once owner and copy agreed. Former holders were not asked.

**Fix.** Gateways ask the coordinators for their feeders' former tenures (`gateway/tenures.rs`). Such a slot is taken only once one holder of each has handed over, which covers all that was acked. A seat that is known or suspected to have rivals also waits for
every former holder, since one may have a reading that was never acked.

**Tests.** `a_free_slot_from_before_the_start_is_taken_only_once_the_copy_is_known_to_agree` in `gateway/src/intake/tests.rs`. The three seeds failed before.

**Cost.** Each gateway asks a coordinator twice a second. After a start, a backlog waits while both holders of its tenure are away.

**Left.** Marks cover identities only, so two logs with rival readings agree, and nothing names that. It still happens if a seat's first rival meets a slot that only an absent gateway has. With twins and both holders away, both readings can be acked.
Waiting for every absent gateway would end it, but would lose every device's backlog whenever a gateway stays away for 10 minutes. A full fix needs values in the fingerprints, and a log that can keep or replace a rival.
