"""Gateways that are busy, or that can't do their work."""
