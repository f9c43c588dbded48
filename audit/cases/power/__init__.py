"""The right power: dispatches, products and feeder limits."""
