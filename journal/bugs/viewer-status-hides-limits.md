# viewer-status-hides-limits

A regression from the fix of [viewer-reads-demand-from-bounds](viewer-reads-demand-from-bounds.md): 0.5.0 passes the case.

**Found by** a tester of the viewer's routes.

**Shown.** A feeder is held at its limit. With a viewer's token, `status` shows the region without `LIMITED`, and doesn't say that anything is withheld. With an analyst's it has the mark.

By the code, the same holds for `CAPPED`, for feeders whose frequency disagrees, and for the console's three alarms about them.

**Promise.** A viewer doesn't see which feeders are limited (`docs/operate/operating.md`). Here the answer reads as if none were, while the same token's metrics and commands count them.

**Cause.** `Sight::blur_regions` empties the three lists, and `Region` has no counts. `status` and the console take an empty list for "none".

**Wrong guesses.** None.

**Fix.** A viewer's region has `withheld_feeders`, the lengths of the three lists. `status` and the console mark the region by those. The first fix had relied on `rounded_to_w` to say that the lists mean nothing, and no client read it so.

**Cost.** None.
