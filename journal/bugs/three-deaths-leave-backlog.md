# three-deaths-leave-backlog

**Open. Found by** `site-real-day` on [separate machines](../real-day-on-machines.md#why-each-failed), seed 44024, once, in a run that was void. It has no test, and no fix was tried.

**Showed:** after three of 14 gateways had died in a flood, 6.5 million readings were still unacked 30 s after the sampling had ended. Nothing acked was lost.
Two gateways were fully busy, and acked a quarter to a half of what they had acked before, while most others had nothing to take. Owners moved almost every second.

**Cause:** not known. No profile was taken. Each move makes the heir recall and fetch, so the moves may sustain the load that they answer.
