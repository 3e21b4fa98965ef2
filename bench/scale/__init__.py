"""The phases of measure_scale.py."""
