# small-feeders-flap

**Open. Found by** the outside check, at d6c552e5.

**Showed:** after a site was lost for good, three gateways were left with feeders of 9,600, 7,200, 4,800 and 2,400 devices, and sixteen of 1 to 100. Feeders changed their owner 58 times in the
36 s until the run ended, with no further fault. The same small ones moved about every 11 s. Nothing was lost and no window was stale, but each move gave devices a summary that they could not match.

**Likely cause,** not traced: four large feeders can't be balanced on three gateways, and evening out swaps the small ones back and forth.

**To see it:** `audit/outsider/run BIN --plan resting --seed 10140`, after its last fault.

**Test:** `known_small_feeders_flap` gives the coordinators those sizes, with model gateways. After the loss of one site they made 186 moves in the third minute, and after that of another none.
