"""Restores and rebuilds that meet a further slip or fault."""
