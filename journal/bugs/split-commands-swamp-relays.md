# split-commands-swamp-relays

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** after two of a region's eight relays had each been down for 4 s, every step was late or missed for 57 s, with 374 to 4,340 reversions among 3,000 direct devices.

**Cause:** the moves opened new rolls, so each command was split into 44 ranges. Each range got queues of the whole region's listeners, which were passed over only as they were sent. Each batch also searched every queue of every command. That took 61% of a relay.

**Fix:** a range's queues have only its own listeners, and each command remembers its most urgent queue. A whole command still shares the region's lists, and copies nothing.

**Left:** the controller still signs each range, at 14 µs. Moves open as many rolls as before.

**Tests:** `a_split_command_is_no_more_work_than_a_whole_one`, and the case.
