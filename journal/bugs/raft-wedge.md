# raft-wedge

**Fixed. Found by** [a second reader](../changed-tests/0.6-stalls-verdict.md), and shown by an outside test of 0.6.0.

**Showed:** a coordinator was catching up, and out of reach, while the others were restored to a shorter log. It was still down 45 s after the network was mended. With one more coordinator dead, none of 8 devices got a command.

**Cause:** a coordinator names no leader until it has applied the first commit that it heard of. That index was of the history before the restore, and the new log was shorter.

**Fix:** it waits for the lowest commit that it has heard of. Within one history, that is the first.

**Test:** the case.
