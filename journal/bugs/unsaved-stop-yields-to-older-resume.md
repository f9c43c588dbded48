# unsaved-stop-yields-to-older-resume

0.5.0 has it too, and the fix of [full-disks-block-emergency-stop](full-disks-block-emergency-stop.md) leaves it.

**Found by** a tester of that fix.

**Showed:** the fleet was stopped, and both followers' disks were full. A resume got 503, and so did a stop after it. Once the disks had room, the emergency stop was off and the fleet gave 90 kW.

**Promises:** a stop wins over an earlier `resume` that is still on its way (`docs/concepts/safety.md`). Coordinators keep a stop that they can't save, "and save it as soon as they can" (`docs/operate/operating.md`).

**Cause:** the resume waits in the leader's log, and commits first. `Stop::is_settled` in `coordinator/unsaved_stop.rs` takes any resume after the stop's map version for a later one, and drops the stop.

**Fix:** a kept stop yields only to a resume that was proposed after it arrived. A coordinator that keeps one proposes no resume, so the retry of an older one finds the stop in the log.

**Test:** `an_unsaved_stop_outlasts_an_earlier_resume_whether_that_waits_in_the_log_or_is_tried_again`.
