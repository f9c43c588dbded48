# A rehearsal of the final check

In progress.
