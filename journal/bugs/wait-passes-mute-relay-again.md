# The wait passed a mute relay again

**Found by** the case `wait-passes-unheard-relay`, before any release had the bug.

**Showed:** `status --wait` passed 7 s after a relay had come back with a port that let nothing out. So a roll would have gone on to that relay's partner.

**Cause:** [served devices no longer hurry](../bounded-greetings.md) over an unanswered hello. They greet every 3.2 s, where they greeted every 0.8 s, so their complaints take longer than the 7 s that the aggregator allowed for them.

**First fix:** the aggregator allowed 12 s. That was a timer in place of evidence, and it took two cases of rolls to their limits.

**Fix:** a relay counts once [its devices have confirmed it](../sparing-a-node.md#devices-confirm-a-relay), and the timer is gone.
