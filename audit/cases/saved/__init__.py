"""Saved readings, losses and the marks on windows."""
