CREATE DATABASE d;
CREATE TABLE d.t (id UInt64, value UInt64, text String, day Date DEFAULT toDate('2100-01-01'))
  ENGINE = MergeTree PARTITION BY id % 3 ORDER BY id
  SETTINGS enable_block_number_column = 1, enable_block_offset_column = 1;
INSERT INTO d.t (id, value, text) SELECT number, number * 7, toString(number) FROM numbers(3000);
-- These parts are wide.
INSERT INTO d.t (id, value, text)
  SELECT number, cityHash64(number), repeat(hex(SHA256(toString(number))), 4) FROM numbers(3000, 150000);
INSERT INTO d.t (id, value, text) SETTINGS async_insert = 1 VALUES (200000, 1, 'asynchronous');
OPTIMIZE TABLE d.t FINAL;
ALTER TABLE d.t UPDATE value = value + 1 WHERE id % 10 = 0 SETTINGS mutations_sync = 1;
ALTER TABLE d.t DELETE WHERE id % 100 = 1 SETTINGS mutations_sync = 1;
DELETE FROM d.t WHERE id % 100 = 2;
UPDATE d.t SET value = 5 WHERE id % 100 = 3;
DELETE FROM d.t WHERE id % 100 = 4 SETTINGS lightweight_delete_mode = 'lightweight_update';
ALTER TABLE d.t APPLY PATCHES SETTINGS mutations_sync = 1;
ALTER TABLE d.t APPLY DELETED MASK SETTINGS mutations_sync = 1;
ALTER TABLE d.t UPDATE day = '2000-01-01' WHERE id >= 5000 SETTINGS mutations_sync = 1;
ALTER TABLE d.t MODIFY TTL day + INTERVAL 1 DAY SETTINGS mutations_sync = 1;
ALTER TABLE d.t REMOVE TTL;
UPDATE d.t SET value = 6 WHERE id % 100 = 5;
