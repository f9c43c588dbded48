# old-resume-lifts-stop-after-blackout

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** a resume with `Given-At` got 503 as the servers died. The coordinators came back first, and confirmed a stop. The resume's retry then lifted it, and 20 of 20 devices followed.

**Cause:** the stop was dated by the tentative time, which had gone on from where it stopped. So it seemed older than the resume.

**Fix:** when the time steps, the last order of each subject is dated anew. Until then a date proves nothing, since the tentative clock passes through times that have been handed out before. So `Given-At` alone gets 503. See [one date and one judge](../order-dates.md).

**Tests:** `no_order_acts_twice_or_after_a_later_one_or_after_its_refusal`, the seeded model in `machine/order_model.rs`.

**Cost:** a program that sends only `Given-At` can give nothing but stops and disarmings while no device is heard after a blackout. No controller commands then anyway.

**Wrong guess:** that dating anew at the step is enough. It ends the script. But if the devices stay away for longer than the blackout took, the retry arrives before the step, with a date that has become the past.
