# old-cluster-commands-after-restore

**Open.** The manual listed it as a limit.

**Shows:** a backup is restored on new machines, which keep one relay's public address, while the old nodes run on out of their reach. 40 s after the new cluster had confirmed a stop, all 20 devices followed the old one, although they could reach both.

**Cause:** old coordinators fall silent only if [the new ones reach them](coordinator-returns-after-restore.md). Whether any device heard the new cluster was not traced.

**Test:** the case `old-cluster-commands-after-restore`.
