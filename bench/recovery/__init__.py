"""The scenarios of measure_recovery.py."""
