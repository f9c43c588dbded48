# backlog-without-frequency-blocks-upgrade

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** while a feeder's copy still ran 0.5.1, a device sent a backlog without frequencies. None of its 20 readings was refused, 60 to 76 of its neighbours' 100 were unacked after 40 s, and the feeder had one copy.

**Cause:** the bulk path for backlogs lacked the check of live readings, and 0.5.1 cannot read such a block.

**Fix:** the bulk path leaves such a reading to the ordinary one, which refuses it.

**Tests:** `a_reading_without_a_frequency_counts_once_all_are_upgraded`.
