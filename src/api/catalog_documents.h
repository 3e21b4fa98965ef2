#pragma once

#include "api/documents.h"

namespace blobpool::api {

struct TableMoveDocument {
  std::vector<std::string> from;
  /// It is among the table's writers, but cannot write yet.
  std::string to;
};
BOOST_DESCRIBE_STRUCT(TableMoveDocument, (), (from, to))

struct CatalogTableDocument {
  std::string name;
  /// "exclusive", "shared" or "local", as in TableKind.
  std::string kind;
  std::vector<std::string> writers;
  std::uint64_t epoch = 0;
  std::vector<TableMoveDocument> pending_moves;
  bool is_ambiguous = false;
};
BOOST_DESCRIBE_STRUCT(CatalogTableDocument, (),
                      (name, kind, writers, epoch, pending_moves, is_ambiguous))

struct CatalogDocument {
  std::vector<CatalogTableDocument> tables;
};
BOOST_DESCRIBE_STRUCT(CatalogDocument, (), (tables))

struct WriterSelectionDocument {
  std::string table;
  std::string writer;
  /// ClickHouse writes the table only after its next start.
  bool needs_clickhouse_start = false;
};
BOOST_DESCRIBE_STRUCT(WriterSelectionDocument, (), (table, writer, needs_clickhouse_start))

}  // namespace blobpool::api
