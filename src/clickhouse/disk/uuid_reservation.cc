#include "clickhouse/disk/uuid_reservation.h"

#include <absl/strings/str_cat.h>

#include "base/errors.h"
#include "clickhouse/disk/ref_names.h"

namespace blobpool::clickhouse {

Task<Status> reserve_uuid(const QueryRunner& run_query, std::string uuid) {
  const TableName name{std::string(kScratchDatabase), absl::StrCat(kUuidReservationPrefix, uuid)};
  CO_RETURN_IF_ERROR(
      co_await run_query(fmt::format("CREATE DATABASE IF NOT EXISTS {} UUID '{}' ENGINE = Atomic",
                                     quote_identifier(name.database), kScratchDatabaseUuid)));
  CO_RETURN_IF_ERROR(co_await run_query(
      fmt::format("ATTACH TABLE {} UUID '{}' (unused UInt8) ENGINE = Null", name, uuid)));
  CO_RETURN_IF_ERROR(co_await run_query(fmt::format("DETACH TABLE {} SYNC", name)));
  co_return Status();
}

}  // namespace blobpool::clickhouse
