//! The logic of one device, for firmware and for the simulator.
