"""Generated SQL scripts with faults on a ClickHouse fleet, checked against a model."""
