# small-feeders-flap

**Fixed. Found by** the outside check, at d6c552e5.

**Showed:** after a site was lost for good, three gateways were left with feeders of 9,600, 7,200, 4,800 and 2,400 devices, and sixteen of 1 to 100. Feeders changed their owner 58 times in the
36 s until the run ended, with no further fault. The same small ones moved about every 11 s. Nothing was lost and no window was stale, but each move gave devices a summary that they could not match.

**Cause:** a feeder whose copy had died kept its claim to go home. Evening out then swapped its owner and its new copy. That made its home's owner the copy, which `follow_home` took for a step towards home.
So the feeder was swapped back at once, and evened out again after its rest of 10 s, for the ten minutes of the claim.

**Wrong guess:** that evening out alone went back and forth. Each of its swaps narrows a gap, so it ends.

**Fix:** becoming the copy is a step towards home only while the owner stays. Any other swap ends the claim.

**To see it:** `audit/outsider/run BIN --plan resting --seed 10140`, after its last fault.

**Test:** `small_feeders_come_to_rest_after_a_sites_loss` gives the coordinators those sizes, with model gateways. Without the fix, after the loss of one site they made 186 moves in the third minute, and after that of another none.
