"""Real clients beside a failing cluster: Python devices, and readers of the HTTP API."""
