#include "clickhouse/disk/registration.h"

#include "clickhouse/disk/clickhouse_policy.h"

namespace blobpool::clickhouse {

filesystem::PolicyRegistration make_policy_registration() {
  return {std::string(kClickHouseDisk), [](const filesystem::PolicyContext& context) {
            return std::make_unique<ClickHousePolicy>(context);
          }};
}

}  // namespace blobpool::clickhouse
