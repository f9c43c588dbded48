# impossible-power-is-saved

**Found by** an outside test of 0.6.0.

**Shown.** 65,535 W beside 16 A were saved, and the neighbours were cut to 6 A.

**Cause.** The ratio of power and current decided only the offer.

**Fix.** A power must fit the currents of the last 20 s. Over MQTT, a power of over twice the configured ratings is left out, as it already was over SunSpec.

**Test.** The case of this name.

**Cost.** An MQTT appliance whose true power is that far beyond `max_draw_w` and `max_feed_w` needs those corrected.
