CREATE DATABASE d;
CREATE TABLE d.replacing (id UInt64, version UInt64) ENGINE = ReplacingMergeTree(version) ORDER BY id;
INSERT INTO d.replacing SELECT number, 1 FROM numbers(100);
INSERT INTO d.replacing SELECT number, 2 FROM numbers(50);
OPTIMIZE TABLE d.replacing FINAL;
CREATE TABLE d.summing (id UInt64, total UInt64) ENGINE = SummingMergeTree ORDER BY id;
INSERT INTO d.summing SELECT number % 10, number FROM numbers(100);
INSERT INTO d.summing SELECT number % 7, number FROM numbers(100);
OPTIMIZE TABLE d.summing FINAL;
CREATE TABLE d.aggregating (id UInt64, state AggregateFunction(max, UInt64))
  ENGINE = AggregatingMergeTree ORDER BY id;
INSERT INTO d.aggregating SELECT number % 10 AS id, maxState(number) FROM numbers(100) GROUP BY id;
INSERT INTO d.aggregating SELECT number % 5 AS id, maxState(number) FROM numbers(200) GROUP BY id;
OPTIMIZE TABLE d.aggregating FINAL;
CREATE TABLE d.collapsing (id UInt64, sign Int8) ENGINE = CollapsingMergeTree(sign) ORDER BY id;
INSERT INTO d.collapsing SELECT number, 1 FROM numbers(100);
INSERT INTO d.collapsing SELECT number, -1 FROM numbers(100);
OPTIMIZE TABLE d.collapsing FINAL;
CREATE TABLE d.versioned (id UInt64, sign Int8, version UInt8)
  ENGINE = VersionedCollapsingMergeTree(sign, version) ORDER BY id;
INSERT INTO d.versioned SELECT number, 1, 1 FROM numbers(100);
INSERT INTO d.versioned SELECT number, -1, 1 FROM numbers(30);
OPTIMIZE TABLE d.versioned FINAL;
CREATE TABLE d.coalescing (id UInt64, a Nullable(UInt8), b Nullable(UInt8))
  ENGINE = CoalescingMergeTree ORDER BY id;
INSERT INTO d.coalescing VALUES (1, 1, NULL);
INSERT INTO d.coalescing VALUES (1, NULL, 2);
CREATE TABLE d.deduplicating (id UInt64) ENGINE = MergeTree ORDER BY id
  SETTINGS non_replicated_deduplication_window = 100;
INSERT INTO d.deduplicating VALUES (1), (2);
INSERT INTO d.deduplicating VALUES (1), (2);
INSERT INTO d.deduplicating VALUES (3);
CREATE TABLE d.typed (id UInt64, document JSON, pairs Map(String, UInt8), items Nested(a UInt8, b String))
  ENGINE = MergeTree ORDER BY id SETTINGS min_bytes_for_wide_part = 0;
INSERT INTO d.typed VALUES (1, '{"a": {"b": 1}, "c": [1, 2]}', {'k': 1}, [1], ['x']);
