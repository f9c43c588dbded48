//! Drill scenarios, and the grid and fleet that they describe.
