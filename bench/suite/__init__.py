"""The scenarios, results and tables of run_benchmarks.py."""
