"""`nordlicht agent` on a running cluster, with pymodbus as inverters and Mosquitto as the broker."""
