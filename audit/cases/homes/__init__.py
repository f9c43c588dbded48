"""The agent and the tunnel."""
