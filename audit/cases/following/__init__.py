"""`export --follow` delivers each acked reading and each revision once, or says why not."""
