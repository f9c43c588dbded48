# Live readings in batches
