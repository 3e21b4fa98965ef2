#pragma once

#include <boost/describe/class.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"

// The JSON documents of the member HTTP API. A field's name is its JSON key.

namespace blobpool {
namespace json = boost::json;
}  // namespace blobpool

namespace blobpool::api {

inline constexpr const char* kPositionHeader = "Blobpool-Position";
inline constexpr const char* kIdempotencyKeyHeader = "Idempotency-Key";

struct TableDocument {
  std::string name;
  std::uint64_t part_count = 0;
  std::uint64_t bytes = 0;
};
BOOST_DESCRIBE_STRUCT(TableDocument, (), (name, part_count, bytes))

struct TableListDocument {
  std::vector<TableDocument> tables;
};
BOOST_DESCRIBE_STRUCT(TableListDocument, (), (tables))

struct PartDocument {
  std::string name;
  std::uint64_t bytes = 0;
  std::string content_hash;
};
BOOST_DESCRIBE_STRUCT(PartDocument, (), (name, bytes, content_hash))

struct ListedPartDocument : PartDocument {
  /// Absent unless it is true.
  std::optional<bool> is_conflicted;
};
BOOST_DESCRIBE_STRUCT(ListedPartDocument, (PartDocument), (is_conflicted))

inline void tag_invoke(json::value_from_tag, json::value& value, const ListedPartDocument& part) {
  value = json::value_from(static_cast<const PartDocument&>(part));
  if (part.is_conflicted == true) value.as_object()["is_conflicted"] = true;
}

struct PartListDocument {
  std::vector<ListedPartDocument> parts;
};
BOOST_DESCRIBE_STRUCT(PartListDocument, (), (parts))

struct FileDocument {
  std::string path;
  std::uint64_t size = 0;
};
BOOST_DESCRIBE_STRUCT(FileDocument, (), (path, size))

struct PartDetailDocument : PartDocument {
  std::vector<FileDocument> files;
};
BOOST_DESCRIBE_STRUCT(PartDetailDocument, (PartDocument), (files))

struct ChangeDocument {
  std::string table;
  std::string part;
  std::uint64_t bytes = 0;
  std::string content_hash;
};
BOOST_DESCRIBE_STRUCT(ChangeDocument, (), (table, part, bytes, content_hash))

struct TransactionDocument {
  std::string position;
  std::vector<ChangeDocument> drops;
  std::vector<ChangeDocument> inserts;
};
BOOST_DESCRIBE_STRUCT(TransactionDocument, (), (position, drops, inserts))

struct ChangeListDocument {
  std::vector<TransactionDocument> transactions;
  std::string position;
};
BOOST_DESCRIBE_STRUCT(ChangeListDocument, (), (transactions, position))

/// Each rule is MEMBER[:TABLE_GLOB].
struct FollowListDocument {
  std::vector<std::string> follows;
};
BOOST_DESCRIBE_STRUCT(FollowListDocument, (), (follows))

/// Fails with `invalid_argument` if `text` is not JSON of the type's shape.
template <typename Document>
Result<Document> parse_document(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  boost::system::error_code error;
  const json::value value = json::parse(text, error);
  if (error) {
    return make_error(ErrorCode::invalid_argument, "the body is not valid JSON: {}",
                      error.message());
  }
  auto document = json::try_value_to<Document>(value);
  if (!document) {
    return make_error(ErrorCode::invalid_argument,
                      "the JSON body lacks a required field or has one of the wrong type: {}",
                      document.error().message());
  }
  return *std::move(document);
}

}  // namespace blobpool::api
