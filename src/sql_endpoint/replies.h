#pragma once

#include "http/client.h"
#include "http/server.h"
#include "sql_endpoint/exceptions.h"

namespace blobpool::sql_endpoint {

/// Gives `error` the form of ClickHouse's errors, which client libraries parse.
http::ServerResponse make_error_reply(const Error& error);
/// Fails if `reply` is another member's make_error_reply(): with `not_mounted` if that member has
/// not sent the statement on, and with `outcome_unknown` if it has got no answer.
Status check_member_reply(const http::ClientResponse& reply);
/// Streams `reply` to the client.
http::ServerResponse make_relayed_reply(http::ClientResponse reply);

/// Returns ClickHouse's error code, or 0 if `headers` report none.
std::uint64_t get_exception_code(const http::Headers& headers);
/// Reads the start of the body of `reply`, a failure, and keeps that in the reply. The message is
/// empty unless the body consists of it.
Task<Result<ServerException>> read_exception(http::ServerResponse& reply);
/// Replaces the body of `reply` by the message of `exception`, with `reason` before its text.
void add_reason(http::ServerResponse& reply, const ServerException& exception,
                std::string_view reason);
void set_error_class(http::ServerResponse& reply, ErrorClass error_class);

/// Changes the class of a transient failure, for a statement that another server has run.
void mark_outcome_unknown(Result<http::ServerResponse>& reply);

}  // namespace blobpool::sql_endpoint
