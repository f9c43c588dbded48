# broken-copy-cuts-config

**Found by** a tester of keys and deployment, on 0.6.0, by reading.

**Showed:** the connection broke during the copy, and left a cut `secrets.toml`, with which the node would not have started again.

**Cause:** `tar` wrote the files in place, and nothing synced them.

**Fix:** the script copies drafts, syncs them and renames each. A roll now copies before its wait, so the restart follows the wait at once.

**Cost:** a second SSH login for each node.

**Test:** the case of this name. No test cuts the power.
