# limit-curtails-overruling-feeder

**Found by** the outside check.

**Showed:** an overloaded feeder had stuck meters. Its devices followed a step of the response until their next sample, and then overruled it. The limit then held the feeder at 54% for over 2 s.
In the model, the load went to -30%.

**Cause:** the share that overrules counted only from the arrival of the load that showed it. Until then the devices were taken to give the whole response, so the load that came back passed for more demand.

**Fix:** it counts from that load's time, and what the feeder has given since is worked out again.

**Test:** `and_get_no_more_for_the_moment_in_which_they_followed_a_step`. The real case depends on the phase, and showed in 1 run of 2.

**Left:** where readings say that they overrule only after their power has changed, as in the model, the load still dips to 40% for half a second.
