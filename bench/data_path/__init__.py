"""The scenarios of measure_data_path.py."""
