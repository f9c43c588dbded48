"""The code of audit/run."""
