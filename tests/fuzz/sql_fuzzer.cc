// The parser and the decoders with which the SQL endpoint routes a request, and the converter.

#include "base/errors.h"
#include "clickhouse/sql/schema_conversion.h"
#include "fuzzer.h"
#include "sql_endpoint/content_decoding.h"
#include "sql_endpoint/form_fields.h"
#include "sql_endpoint/writer_directory.h"

namespace blobpool {

void fuzz_input(std::string_view input) {
  constexpr std::size_t kMaxDecodedSize = 4096;
  for (const char* encoding : {"gzip", "zstd", "lz4"}) {
    BLOBPOOL_ASSERT(sql_endpoint::decode_prefix(encoding, input, kMaxDecodedSize).value().size() <=
                    kMaxDecodedSize);
  }
  std::ignore = sql_endpoint::parse_form_fields(input);
  std::ignore = clickhouse::convert_script(input, /*keeps_deduplication=*/true);
  const auto statement = sql_endpoint::parse_statement(input, {{"param_t", "t"}});
  if (!statement) return;
  using enum sql_endpoint::StatementKind;
  BLOBPOOL_ASSERT(statement->tables.empty() ==
                  (statement->kind == query || statement->kind == local));
  for (const std::string_view value : statement->consistency_values)
    BLOBPOOL_ASSERT(!value.empty() && value.begin() >= input.begin() && value.end() <= input.end());
  BLOBPOOL_ASSERT(sql_endpoint::WriterDirectory().find_writer(*statement) == "");
}

}  // namespace blobpool
