"""Stops and orders."""
