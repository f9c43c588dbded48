# The wait passed a mute relay again

**Found by** the case `wait-passes-unheard-relay`, before any release had the bug.

**Showed:** `status --wait` passed 7 s after a relay had come back with a port that let nothing out. So a roll would have gone on to that relay's partner.

**Cause:** [served devices no longer hurry](../bounded-greetings.md) over an unanswered hello. They greet every 3.2 s, where they greeted every 0.8 s, so their complaints take longer than the 7 s that the aggregator allowed for them.

**Fix:** the aggregator allows 12 s.

**Cost:** a relay's step in a roll takes 5 s longer. The bound is still a timer, tied to the firmware's pace by a comment alone. A relay should count once a device has confirmed its welcome, which is not built.
