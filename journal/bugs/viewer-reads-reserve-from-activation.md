# viewer-reads-reserve-from-activation

The fix of [viewer-reads-a-household](viewer-reads-a-household.md) leaves it.

**Found by** a tester of the viewer's routes.

**Shown.** A region of 20 homes gets two dispatches of 40 kW. In between, one home's headroom falls from 3,000 to 1,200 W, so the reserve falls from 60,000 to 58,200 W. A viewer divides that power by the `activation` of each one's first command, and gets 59,970 and 58,224 W.

The activation has three decimals, so a single home shows only in a region of up to several hundred.

**Promise.** A viewer gets power rounded to 100 kW, because exact sums can reveal a household (`docs/operate/operating.md`).

**Cause.** `Sight` rounds the reserve, but shows the ordered power and the share of the reserve that it takes as they are. A product's `committed_w` probably gives the same.

**Wrong guesses.** That any moment would do. The region's activation after 8 s showed the change in one run of two, probably because the controller had corrected it by then.

**Fix.** A viewer's commands have no `activation` or `dispatch` while those serve watts, and no `boost` but 0, since a boost is what the limited feeders lack.
A region's `activation` is then its rounded `asked_w` over its rounded reserve, because null there means that it has no commands.

Rounding the activation to tenths was the first plan. But in a ramp, the time at which it passes each step gives the reserve exactly.

**Left.** The same holds for any rounded figure at the moment when it passes a step of 100 kW. A viewer can't bring that about.

**Test:** the case of this name. **Cost:** a viewer's program must take null in those three fields of a command.
