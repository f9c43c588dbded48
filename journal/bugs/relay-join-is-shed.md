# relay-join-is-shed

**Found by** a tester of control, in 0.5.0.

**Shown.** Both relays of 40 devices died, and after 60 s none had learnt of the two new ones.

**Cause.** A gateway shed the join of any seat with a reading that awaited its commit, guessing that such a device has found all that it needs. Joins come at a fixed point of that rhythm, so they lost every time.

**Fix.** The guess is gone. The seat's quota of one answer for each commit stays.

**Test.** The case of this name, which is wrong on 0.5.0. Also `a_device_whose_readings_arrive_gets_one_join_answered_in_each_commit`.

**Cost.** One route more for such a device, at most every 400 ms.
