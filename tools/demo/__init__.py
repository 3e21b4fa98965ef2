"""The main job on a local cluster. `generate_data` writes the parts that `python -m demo` inserts."""
