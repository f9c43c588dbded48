# station-keeps-old-token-key

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** A station runs with `--dir`. The operator runs `rotate tokens`, and restarts the coordinators and aggregators. The station then sends its values as invalid and refuses commands until it is restarted, though its folder has the new key.

**Promise.** `docs/operate/keys.md`: keys are replaced while the fleet stays under control. It says to hand out new tokens, and this station has none.

**Cause.** `Bearer::maker` reads the keys once.

**Fix.** Each request's token is signed with the keys that the folder has then.

**Test.** The case of this name, which is wrong on the build before.
