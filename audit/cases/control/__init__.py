"""Control that stays, and returns."""
