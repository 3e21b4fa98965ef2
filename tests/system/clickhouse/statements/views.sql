CREATE DATABASE d;
CREATE TABLE d.events (id UInt64, value UInt64) ENGINE = MergeTree ORDER BY id;
INSERT INTO d.events SELECT number, number FROM numbers(100);
CREATE VIEW d.even AS SELECT * FROM d.events WHERE id % 2 = 0;
CREATE OR REPLACE VIEW d.even AS SELECT id FROM d.events WHERE id % 4 = 0;
CREATE MATERIALIZED VIEW d.sums ENGINE = SummingMergeTree ORDER BY bucket POPULATE
  AS SELECT id % 5 AS bucket, sum(value) AS total FROM d.events GROUP BY bucket;
CREATE TABLE d.events_copy AS d.events;
CREATE MATERIALIZED VIEW d.copier TO d.events_copy AS SELECT id, value + 1 AS value FROM d.events
  COMMENT 'copies';
INSERT INTO d.events SELECT number, number FROM numbers(100, 100);
ALTER TABLE d.copier MODIFY QUERY SELECT id, value + 2 AS value FROM d.events;
CREATE TABLE d.input AS d.events ENGINE = Null;
CREATE MATERIALIZED VIEW d.loader TO d.events SQL SECURITY DEFINER AS SELECT * FROM d.input;
INSERT INTO d.input SELECT number, number FROM numbers(200, 100);
CREATE TABLE d.all_events AS d.events ENGINE = Merge('d', '^events');
CREATE DICTIONARY d.values (id UInt64, value UInt64) PRIMARY KEY id
  SOURCE(CLICKHOUSE(DB 'd' TABLE 'events')) LAYOUT(DIRECT());
ALTER TABLE d.events UPDATE value = 0 WHERE id < 10 SETTINGS mutations_sync = 1;
CREATE OR REPLACE DICTIONARY d.values (id UInt64, value UInt64) PRIMARY KEY id
  SOURCE(CLICKHOUSE(DB 'd' TABLE 'events_copy')) LAYOUT(DIRECT());
CREATE MATERIALIZED VIEW d.refreshed REFRESH AFTER 1 YEAR ENGINE = MergeTree ORDER BY ()
  EMPTY AS SELECT count() AS row_count FROM d.events;
SYSTEM REFRESH VIEW d.refreshed; SYSTEM WAIT VIEW d.refreshed;
RENAME TABLE d.sums TO d.totals;
INSERT INTO d.events VALUES (1000, 1);
SYSTEM REFRESH VIEW d.refreshed; SYSTEM WAIT VIEW d.refreshed;
DROP DICTIONARY d.values;
DROP VIEW d.copier;
DROP VIEW d.refreshed SYNC;
