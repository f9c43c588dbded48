# frozen-loads-inflate-dispatch

**Fixed. Found by** a tester's record of random faults, in 0.6.0.

**Showed:** the controllers lost their loads just as a dispatch rose from 20.4 to 30 kW. It got 147% for as long as the loads stayed away.

**Cause:** a load stays fresh for 3 s, and the gain was held against the activations of the last 2.7 s. For 0.3 s, the old delivery was compared with the new order alone, and looked settled.
A device that waits 1.2 s behind a meter of 1.9 s did the same with no fault: a seed of the widened model learned a gain of 0.69 from sound devices, and stayed at 133%.

**Fix:** the activations that may explain a load reach back from its own time, and further by a slow meter's gap.

**Cost:** a region with slow meters learns its gain 2.6 s later.

**Tests:** the case, and `a_load_that_stays_the_newest_teaches_no_gain_for_a_later_order`.
