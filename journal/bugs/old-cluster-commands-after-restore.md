# old-cluster-commands-after-restore

The manual listed it as a limit.

**Shows:** a backup is restored on new machines, which keep one relay's public address, while the old nodes run on out of their reach. 40 s after the new cluster had confirmed a stop, all 20 devices followed the old one, although they could reach both.

**Cause:** old coordinators fall silent only if [the new ones reach them](coordinator-returns-after-restore.md). Whether any device heard the new cluster was not traced.

**Fix:** devices that are served never call another relay, so none had heard the new cluster. But the public network that they use joins the two. The relay that has kept its address tells the old relays of the restore, and those fall silent until 10 s after the last such word. It needs no new firmware.

Only the address of one of the old cluster's own relays counts, so a rehearsal that reaches the internet silences nothing.

**Left:** old relays that the kept address can't reach, or that see it behind another address.

**Cost:** a stolen relay can silence the others until it is removed.

**Weighed:** devices that call all their flashed relays in turn. That adds half as many hellos again for good, and needs new firmware.

**Test:** the case `old-cluster-commands-after-restore`.
