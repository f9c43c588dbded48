# two-line-note-refuses-recording

Found by an outside test of 0.6.0.

**Showed:** a frequency recording with a quoted note on two lines was refused, with `"see the log\\"" is not a time like those of the other rows`.

**Cause:** recordings had a reader of their own, which split lines before it read quotes.

**Fix:** they use the records of `crates/sheet`. A record spans lines only if it is one row of data, and otherwise its first line is read alone, so a stray quote still swallows nothing.

**Test:** `audit/cases/guards/two_line_note_refuses_recording.py`.
