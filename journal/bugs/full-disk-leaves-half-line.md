# full-disk-leaves-half-line

**Found by** an outside test of 0.6.0.

**Showed:** With `--out - >> file`, a full disk left half a line. The next run joined its first row to that, so 1 of 194 lines was no JSON.

**Cause:** A short write was not taken back.

**Fix:** One thread writes at a time, and cuts the file back if the disk takes only a part.

**Cost:** A lock for each 4 kB. A power cut can still leave half a line in a file.

**Test:** the case `full-disk-leaves-half-line`.
