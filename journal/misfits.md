# Files with other bounds

A restored cluster can cut a time into other periods than the history that it has undone. A gateway that returns later then has a file that the catalogue can't list, and
[its readings were lost in silence](bugs/readded-gateway-file-stays-unlisted.md).

| Option | Why not |
|---|---|
| Keep the loss named | A running gateway has the readings |
| Let periods overlap | The catalogue's packing, closing, retention and the archive's lists all rest on their not doing so |
| Put the readings back into the log | It is trimmed there, and takes nothing of that time |
| Have the file salvaged under new bounds | A gateway of 0.5.0 would panic, and the pieces would repeat what the listed files have |

**Chosen:** the *misfit* counts as a part of the log. The catalogue takes the gateway's `trimmable` back to the file's start, and makes the gateway its own witness for that time.
Those two already mark the answers, keep the time open, refuse a removal, and name a loss if the disk goes. The gateway surveys and seals from the file as from its log, and deletes it once
`trimmable` has passed it. No message has changed.

The catalogue now remembers every unknown file from the check until its time is cut. Deciding only at the check had two more holes: a file that lies across the last cut, and files of two histories that overlap.
A file that has both closed and open feeders is a misfit too, so that its open ones count.

The leader uses a survey only if it shows every misfit. Otherwise a gateway of 0.5.0 would seal an empty supplement, and be told to delete the file.
