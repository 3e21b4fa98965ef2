"""Random statements and faults on a ClickHouse fleet, checked against a model of each table."""
