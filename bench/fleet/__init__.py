"""The scenarios of measure_fleet.py."""
