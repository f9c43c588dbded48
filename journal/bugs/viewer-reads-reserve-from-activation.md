# viewer-reads-reserve-from-activation

**Open.** The fix of [viewer-reads-a-household](viewer-reads-a-household.md) leaves it.

**Found by** a tester of the viewer's routes.

**Shown.** A region of 20 homes gives a dispatch of 40 kW. One home's headroom falls from 3,000 to 1,200 W, so the reserve falls from 60,000 to 58,200 W. A viewer divides `dispatch.power_w` by `activation`, and gets 59,791 and 58,224 W.

The activation has three decimals, so a single home shows only in a region of up to several hundred.

**Promise.** A viewer gets power rounded to 100 kW, because exact sums can reveal a household (`docs/operate/operating.md`).

**Cause.** `Sight` rounds the reserve, but shows the ordered power and the share of the reserve that it takes as they are. By the code, the log of commands gives the same for the past, and so does a product's `committed_w`.

**Wrong guesses.** None.
