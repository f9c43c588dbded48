# late-simulator-judged-wrong-way

**Found by** the outside check, in random scenario 815023 on crowded cores.

**Showed:** a void drill was judged not safe for `wrong_way`, though no device had acted wrongly.

**Cause:** the simulator notes at the real time that a device has reverted, and then lets it catch up on its samples. One that was due within the hold could end an overruling.
That was recorded as acting on the response again, and nothing ever ended it.

**Fix:** such a sample changes nothing once the device has reverted.

**Test:** `late_samples_do_not_revive_an_order_that_has_lapsed`, and the finder's case.
