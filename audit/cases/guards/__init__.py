"""Callers without keys, and files as people save them."""
