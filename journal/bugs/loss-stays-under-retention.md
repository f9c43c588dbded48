# With retention set, a loss stayed for good after the disks were mounted again

**How it showed.** A tester of the gateways' fixes started two gateways without their disks, and mounted them after a period had expired. The whole kept history of their feeders stayed `stale`.

**Cause.** A loss of sealed files was no longer reviewed once any of it had expired.

**Fix.** It is judged by the files that are kept, until all of it has expired (`core/src/catalogue/damage.rs`).

**Test.** `a_loss_is_withdrawn_also_after_its_oldest_files_have_expired` in `core/tests/catalogue.rs`, which failed before.
