#pragma once

#include <memory>
#include <string>
#include <vector>

#include "api/client.h"
#include "blobpool/member.h"
#include "load_generator/part_content.h"

namespace blobpool::bench {

struct PartName {
  std::string table;
  std::string part;
};

/// Performs the timed operations on one member. Thread-safe. A write returns its position.
class MemberDriver {
 public:
  explicit MemberDriver(api::Client client) : client_(std::move(client)) {}
  virtual ~MemberDriver() = default;

  virtual Task<Result<std::string>> insert_part(PartName name, PartContent content,
                                                std::vector<std::string> replaced_parts);
  virtual Task<Result<ByteChain>> read_range(PartName name, std::string path, ByteRange range,
                                             std::string min_position);

  /// The HTTP API, for the operations that every driver performs alike.
  [[nodiscard]] const api::Client& get_client() const { return client_; }

 private:
  api::Client client_;
};

/// Inserts and reads through the C++ API, without retries.
class EmbeddedMemberDriver final : public MemberDriver {
 public:
  /// `client` talks to `member`, which must outlive the driver.
  EmbeddedMemberDriver(api::Client client, Member& member)
      : MemberDriver(std::move(client)), member_(member) {}

  Task<Result<std::string>> insert_part(PartName name, PartContent content,
                                        std::vector<std::string> replaced_parts) override;
  Task<Result<ByteChain>> read_range(PartName name, std::string path, ByteRange range,
                                     std::string min_position) override;

 private:
  Member& member_;
};

}  // namespace blobpool::bench
