//! Columnar, checksummed segments of readings.
