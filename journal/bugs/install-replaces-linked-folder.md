# install-replaces-linked-folder

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** `/etc/nordlicht` was a link to another disk. The install replaced the link with a folder, so the keys were not on that disk.

**Cause:** that is what `tar -x` does by default.

**Fix:** `--keep-directory-symlink`.

**Test:** the case of this name.
