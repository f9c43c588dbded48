"""Real clients beside a cluster whose nodes the audit starts, replaces and upgrades itself."""
