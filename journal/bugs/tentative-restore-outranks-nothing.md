# tentative-restore-outranks-nothing

**Showed:** after a restore at a tentative time, a returning controller stopped the fleet again, and the archive kept the undone roster.

**Found by** a review of the coordinators' fixes.

**Cause:** the restore's version was the backup's time, below those of the history that it undid.

**Fix:** the entry that ends the tentative time gives the restore its own version, with no second stop.

**Tests:** that of `tentative-restore-hides-loss.md`.

**Left:** a controller that shows such a version while the time is still tentative stops the fleet a second time.
