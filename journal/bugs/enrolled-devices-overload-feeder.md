# enrolled-devices-overload-feeder

**Found by** a tester of devices and clients, as a lead.

**Showed:** 15 batteries that were already running were enrolled on a feeder of 10, which the frequency held at its limit. It drew 147 to 223% for half a second.

**Cause:** a relay welcomes a device as soon as it has a seat, and it obeys from then on. Gateways hear it only once the enrolment counts, about 2 s after the order.

**Fix:** for 6 s after a feeder gains seats, a push is also sized for those of them that have not been heard. A running device greets and is heard within that time.

**Test:** `room_is_kept_for_new_devices_only_until_those_that_run_would_be_heard`. On a real cluster the case now peaks at 102%.

**Cost:** after an enrolment of devices that don't run, a limited feeder takes less than it could for 6 s. Enrolments that follow each other within that time add up. Relief is not affected.

**Left:** a device that first starts later acts on the order in force for up to a second, as one that returns does.
