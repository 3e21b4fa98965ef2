#pragma once

#include "store/object_store.h"

namespace blobpool::testing {

/// Passes every request to another store. A test overrides those that it observes or changes.
class ForwardingStore : public ObjectStore {
 public:
  explicit ForwardingStore(ObjectStore& store) : store_(store) {}

  Task<Result<GetReply>> get_object(GetRequest request, RequestOptions options) override {
    return store_.get_object(std::move(request), options);
  }
  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override {
    return store_.put_object(std::move(request), options);
  }
  Task<Result<ListReply>> list_objects(ListRequest request, RequestOptions options) override {
    return store_.list_objects(std::move(request), options);
  }
  Task<Result<DeleteReply>> delete_objects(std::vector<std::string> keys,
                                           RequestOptions options) override {
    return store_.delete_objects(std::move(keys), options);
  }

 private:
  ObjectStore& store_;
};

}  // namespace blobpool::testing
