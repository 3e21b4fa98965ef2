#include "replication/peer/batch_status.h"

#include "refs/namespace.h"
#include "replication/peer/batch_status.pb.h"
#include "replication/peer/peer_messages.h"
#include "replication/peer/register_table.h"
#include "replication/peer/witness.pb.h"

namespace blobpool {
namespace {

// The answer needs no I/O, and a takeover from a dead machine can wait for this long.
constexpr Duration kPeerTimeout = 500ms;

class PeerBatchStatusClient final : public BatchStatusClient {
 public:
  PeerBatchStatusClient(Runtime& runtime, PeerChannel& channel, const Namespace* own_namespace,
                        RegisterTable* own_registers)
      : runtime_(runtime),
        channel_(channel),
        own_namespace_(own_namespace),
        own_registers_(own_registers) {}

  Task<BatchStatus> query_status(Holder process, BatchId batch) override {
    if (own_namespace_ != nullptr && own_namespace_->get_instance_id() == process.instance_id) {
      co_return own_namespace_->get_batch_status(batch);
    }
    if (process.address.empty()) co_return BatchStatus::unknown;
    proto::BatchStatusRequest request;
    request.set_namespace_id(std::to_underlying(batch.namespace_id));
    request.set_holder_instance_id(batch.holder_instance_id);
    request.set_receiver_instance_id(process.instance_id);
    request.set_epoch(batch.epoch);
    request.set_write_id(batch.write_id);
    request.set_first_sequence(batch.start.sequence);
    request.set_chain_checksum(batch.start.chain_checksum);
    const auto reply = co_await call_peer_method<proto::BatchStatusReply>(
        channel_, process.address, PeerMethod::get_batch_status, std::move(request),
        runtime_.get_time() + kPeerTimeout);
    if (!reply || !proto::BatchStatusReply::Status_IsValid(reply->status()))
      co_return BatchStatus::unknown;
    co_return static_cast<BatchStatus>(reply->status());
  }

  Task<RegisterStatus> query_register(WitnessRegister witness, Sequence sequence) override {
    // A predecessor of this process can have opened it, at any address.
    const RegisterStatus own_status = own_registers_ == nullptr
                                          ? RegisterStatus::unknown
                                          : own_registers_->query_or_seal(witness.id, sequence);
    if (own_status != RegisterStatus::unknown || witness.address.empty()) co_return own_status;
    proto::RegisterRequest request;
    request.set_register_id(witness.id);
    request.set_sequence(sequence);
    const auto reply = co_await call_peer_method<proto::WitnessReply>(
        channel_, witness.address, PeerMethod::query_register, std::move(request),
        runtime_.get_time() + kPeerTimeout);
    if (has_error(reply, ErrorCode::not_found)) runtime_.record_probe("register_lost");
    if (!reply) co_return RegisterStatus::unknown;
    co_return reply->has_sequence() ? RegisterStatus::recorded : RegisterStatus::sealed;
  }

 private:
  Runtime& runtime_;
  PeerChannel& channel_;
  const Namespace* own_namespace_;
  RegisterTable* own_registers_;
};

Task<Result<proto::BatchStatusReply>> answer_request(const Namespace* own_namespace,
                                                     proto::BatchStatusRequest request) {
  if (request.receiver_instance_id() != own_namespace->get_instance_id()) {
    co_return make_error(ErrorCode::not_mounted, "this process does not have instance_id={:016x}",
                         request.receiver_instance_id());
  }
  const BatchStatus status =
      own_namespace->get_batch_status({NamespaceId{request.namespace_id()},
                                       request.holder_instance_id(),
                                       request.epoch(),
                                       request.write_id(),
                                       {request.first_sequence(), request.chain_checksum()}});
  proto::BatchStatusReply reply;
  reply.set_status(static_cast<proto::BatchStatusReply::Status>(status));
  co_return reply;
}

}  // namespace

std::unique_ptr<BatchStatusClient> make_batch_status_client(Runtime& runtime, PeerChannel& channel,
                                                            const Namespace* own_namespace,
                                                            RegisterTable* own_registers) {
  if (own_namespace != nullptr) {
    set_peer_method<proto::BatchStatusRequest>(channel, PeerMethod::get_batch_status,
                                               std::bind_front(answer_request, own_namespace));
  }
  return std::make_unique<PeerBatchStatusClient>(runtime, channel, own_namespace, own_registers);
}

}  // namespace blobpool
