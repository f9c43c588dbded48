"""A test for each known issue, which is expected to fail."""
