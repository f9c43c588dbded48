# unclearable-charger-is-steered

**Found by** an outside test of 0.6.0.

**Shown.** A charger had failed 16 clears and was offered all the same. A stop left its limit for 27 s.

**Cause.** The failure was forgotten after 32 s.

**Fix.** A charger gets no profile until it has confirmed a clear, and no offer until its schedule shows that the trial has gone.

**Test.** The case of this name.

**Cost.** Three more calls in each transaction.
