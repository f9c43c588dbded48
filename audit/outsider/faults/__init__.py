"""The faults. A fault's docstring is its line in the output."""
