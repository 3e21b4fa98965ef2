CREATE DATABASE `d é.\`'`;
CREATE TABLE `d é.\`'`.`t\`; SELECT '\\ %2E/*` (
    `SETTINGS` UInt8 COMMENT '\nSETTINGS disk = \'x\'', `COMMENT` String DEFAULT ')\'(', `_` UInt8, `a\`(b` UInt8)
  ENGINE = MergeTree ORDER BY `SETTINGS` COMMENT 'it\'s\nSETTINGS {x} UUID \'b10b9001-';
INSERT INTO `d é.\`'`.`t\`; SELECT '\\ %2E/*` (`SETTINGS`) VALUES (1);
CREATE MATERIALIZED VIEW `d é.\`'`.`表\n` ENGINE = MergeTree ORDER BY `TO`
  AS SELECT `SETTINGS` AS `TO`, 'TO (' AS text FROM `d é.\`'`.`t\`; SELECT '\\ %2E/*`;
INSERT INTO `d é.\`'`.`t\`; SELECT '\\ %2E/*` (`SETTINGS`) VALUES (2);
ALTER TABLE `d é.\`'`.`t\`; SELECT '\\ %2E/*` RENAME COLUMN `a\`(b` TO `c'd`;
CREATE TABLE `d é.\`'`.tmp_insert_all_1_1_0 (id UInt8) ENGINE = MergeTree ORDER BY id;
INSERT INTO `d é.\`'`.tmp_insert_all_1_1_0 VALUES (1);
RENAME TABLE `d é.\`'`.tmp_insert_all_1_1_0 TO `d é.\`'`.`table.sql`;
