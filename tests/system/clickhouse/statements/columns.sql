CREATE DATABASE d;
CREATE TABLE d.t (id UInt64, value UInt32, text String) ENGINE = MergeTree PARTITION BY id % 2 ORDER BY id
  SETTINGS min_rows_for_wide_part = 1000, min_bytes_for_wide_part = 0;
INSERT INTO d.t SELECT number, number % 50, toString(number) FROM numbers(100);
INSERT INTO d.t SELECT number, number % 50, toString(number) FROM numbers(100, 10000);
ALTER TABLE d.t ADD COLUMN extra UInt64 DEFAULT id * 2;
ALTER TABLE d.t MATERIALIZE COLUMN extra SETTINGS mutations_sync = 1;
ALTER TABLE d.t RENAME COLUMN text TO label;
ALTER TABLE d.t MODIFY COLUMN value UInt64 CODEC(ZSTD(1));
ALTER TABLE d.t MODIFY COLUMN label LowCardinality(String);
ALTER TABLE d.t COMMENT COLUMN label 'a comment';
ALTER TABLE d.t CLEAR COLUMN label IN PARTITION 0 SETTINGS mutations_sync = 1;
ALTER TABLE d.t DROP COLUMN extra;
ALTER TABLE d.t ADD COLUMN extra String DEFAULT 'new';
ALTER TABLE d.t ADD INDEX value_index value TYPE minmax GRANULARITY 1;
ALTER TABLE d.t MATERIALIZE INDEX value_index SETTINGS mutations_sync = 1;
ALTER TABLE d.t ADD PROJECTION totals (SELECT value, count() GROUP BY value);
ALTER TABLE d.t MATERIALIZE PROJECTION totals SETTINGS mutations_sync = 1;
CREATE VIEW d.totals AS
  SELECT value, count() AS row_count FROM d.t GROUP BY value SETTINGS force_optimize_projection = 1;
INSERT INTO d.t SELECT number, number % 50, 'x', 'y' FROM numbers(20000, 100);
OPTIMIZE TABLE d.t FINAL;
DROP VIEW d.totals;
ALTER TABLE d.t DROP PROJECTION totals;
ALTER TABLE d.t DROP INDEX value_index;
ALTER TABLE d.t ADD COLUMN second_key UInt8, MODIFY ORDER BY (id, second_key);
ALTER TABLE d.t MODIFY SETTING old_parts_lifetime = 480;
ALTER TABLE d.t MODIFY COMMENT 'a table';
-- The parts keep the old name, so every server needs the pending mutation to read them.
SYSTEM STOP MERGES d.t;
ALTER TABLE d.t RENAME COLUMN value TO amount SETTINGS alter_sync = 0;
INSERT INTO d.t (id, amount) VALUES (30000, 1);
