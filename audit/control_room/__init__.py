"""Tests `nordlicht iec104` on a running cluster, with the independent client `c104`."""
