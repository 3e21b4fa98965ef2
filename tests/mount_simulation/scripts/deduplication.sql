CREATE TABLE {database}.t {table}, non_replicated_deduplication_window = 2;
INSERT INTO {database}.t (id) VALUES (1);
INSERT INTO {database}.t (id) VALUES (1);
INSERT INTO {database}.t (id) VALUES (2), (3);
INSERT INTO {database}.t (id) VALUES (4);
INSERT INTO {database}.t (id) VALUES (5), (6);
ALTER TABLE {database}.t DROP PARTITION 0;
INSERT INTO {database}.t (id) VALUES (4);
