"""True answers, for the right eyes."""
