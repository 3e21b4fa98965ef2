"""The fleet, the sampler and the phases of bench/measure_collector.py."""
