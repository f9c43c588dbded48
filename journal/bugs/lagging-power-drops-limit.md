# lagging-power-drops-limit

**Found by** an outside test of 0.6.0.

**Shown.** A meter gave the mean power of 2 s beside the current of the moment. Under a steady order for 6 A, the car averaged 12.5 A, and its limit was cleared 13 times in 80 s.

**Cause.** One ratio of over 800 W an ampere was taken for no car.

**Fix.** The ratio is learnt from steady, unlimited samples, and kept. The car averages 6.0 A, with no clear.

**Test.** The case of this name.

**Cost.** None.
