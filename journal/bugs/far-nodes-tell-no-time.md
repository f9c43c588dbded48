# far-nodes-tell-no-time

**Found by** a review of the coordinators' fixes, by reading.

**Showed:** restarted coordinators whose round trips to every relay and surviving node took over 100 ms ignored them all, and their time stayed tentative.

**Cause:** a slow answer may set the time back by half its round trip, so none was taken.

**Fix:** after a second without a quick one, 500 ms will do, as for any other node's first time.

**Test:** `slow_answers_count_once_no_quick_one_has_come_for_a_second`.
