"""The main job on a local cluster, with the parts that `generate_data` writes."""
