# A copy that could not be read during mending was not tried again

**Found by** a tester of the gateways' fixes. Each copy had a bad bit in another block, and reads of one failed for 30 s. Its sound blocks stayed lost until the leader changed.

**Cause.** A damaged copy gives zeros for what it can't read, and the leader never tried a copy again while its gateway ran.

**Fix.** A file that is not whole is tried again after 10 s, and then at doubling intervals of up to 6 hours (`coordinator/src/history/mending.rs`).

**Test.** `a_copy_that_could_not_be_read_is_tried_again` in `coordinator/tests/machine/sealing.rs`.

**Cost.** A file with a block that is lost for good is fetched twice and read once at each try.
