"""Bugs as cases on real processes. Importing a topic registers its cases."""

from . import archive, dispatch, drills, finality, health, last_copies, limits, losses, rolls, rust, stops

__all__ = [
    "archive",
    "dispatch",
    "drills",
    "finality",
    "health",
    "last_copies",
    "limits",
    "losses",
    "rolls",
    "rust",
    "stops",
]
