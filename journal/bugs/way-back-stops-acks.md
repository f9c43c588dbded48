# way-back-stops-acks

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** before format 6, the coordinators went back to 0.5.1 first, and `status --wait` passed each step. After the next enrolment, 3 to 7 of 14 devices got no ack.

**Cause:** a gateway of 0.6 takes a roster only with its print, which no coordinator of 0.5.1 tells. The manual named no order.

**Fix:** the manual says to begin with the gateways. `status --wait` does not spare the last coordinator of 0.6 while a gateway of 0.6 runs, and says what to do.

**Tests:** the case of this name.
