# gone-car-curtails-neighbours

**Found by** an outside test of 0.6.0.

**Shown.** Two of four cars left, and their chargers then sent only energy. The other two were held at 8,280 W of 22,080 on a feeder of 30,000, which was marked `overloaded`, still after 780 s.

**Cause.** The claim kept the last valid power, at any age.

**Fix.** A status or a `StopTransaction` that says that no energy flows makes the claim 0 W. No reading is saved for that, since nothing was measured.

**Test.** The case of this name.

**Cost.** None.
