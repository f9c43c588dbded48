"""Faults in the middle of the upgrade from 0.5.1, whose binary is in $NORDLICHT_0_5_1."""
