#include "clickhouse/disk/registration.h"

#include "clickhouse/disk/clickhouse_policy.h"

namespace blobpool::clickhouse {

filesystem::PolicyRegistration make_policy_registration(QueryRunner run_query) {
  return {std::string(kClickHouseDisk),
          [run_query = std::move(run_query)](const filesystem::PolicyContext& context) {
            return std::make_unique<ClickHousePolicy>(context, run_query);
          },
          std::string(kDefinitionRef)};
}

}  // namespace blobpool::clickhouse
