# old-resume-lifts-restore-stop

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** a resume from before a restore lifted the restore's stop, and the devices gave 30 kW by a setpoint that had been cleared.

**Cause:** that of [old-resume-lifts-stop-after-blackout](old-resume-lifts-stop-after-blackout.md). The stop had the backup's time.

**Fix:** the same. A restore also counts as an order on every subject now, by date and by version, since it forgets which orders have acted and what has replaced them.

**Tests:** `no_order_acts_twice_or_after_a_later_one_or_after_its_refusal`, the seeded model in `machine/order_model.rs`.

**Cost:** any order that is on its way during a restore gets 412.

**Wrong guess:** that an arrival from before the step may be moved forward by the step, as entries are. The model found an order in its tenth seed that had arrived before the restore, and so passed it.
