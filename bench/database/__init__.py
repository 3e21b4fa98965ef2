"""Benchmarks of real ClickHouse on the pool, and directly on the store."""
