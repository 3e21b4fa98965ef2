#pragma once

#include "http/client.h"
#include "http/server.h"

namespace blobpool::sql_endpoint {

/// Says what a client may do after an error: "transient", "outcome-unknown" or "permanent".
inline constexpr std::string_view kErrorClassHeader = "X-Blobpool-Error-Class";

/// Gives `error` the form of ClickHouse's errors, which client libraries parse.
http::ServerResponse make_error_reply(const Error& error);
/// Fails if `reply` is another member's make_error_reply(): with `not_mounted` if that member has
/// not sent the statement on, and with `outcome_unknown` if it has got no answer.
Status check_member_reply(const http::ClientResponse& reply);
/// Streams `reply` to the client.
http::ServerResponse make_relayed_reply(http::ClientResponse reply);

/// Returns ClickHouse's error code, or 0 if the header of `reply` reports none.
std::uint64_t get_exception_code(const http::Headers& headers);
/// Whether the error can be that of a server that has not yet received a definition.
bool is_unknown_name_error(std::uint64_t exception_code);
/// Whether the error is not caused by the statement itself.
bool is_interruption(std::uint64_t exception_code);
/// `is_server_ready` tells whether the server would still admit the statement.
std::string_view classify_exception(std::uint64_t exception_code, bool is_write,
                                    bool is_server_ready);

}  // namespace blobpool::sql_endpoint
