# The checks of an upgrade, now from 0.5.0

0.5.0 [refuses the folders of this release](../folders-prove-what-they-are.md), so no roll can go back to it.

| Check | Before | Now |
|---|---|---|
| `roll-dents-the-reserve`, with another binary | Forward, back and forward | The same if the format stays. Otherwise forward, and then the old binary must refuse every folder unchanged |
| `audit/roll` | The same | If the format has changed, the second and third rounds restart the new binary. Its stops, load and judge are unchanged |
| `audit/upgrade` | Started from 0.4, whose firmware must not be served | Starts from 0.5.0, whose firmware must get acks and commands |
