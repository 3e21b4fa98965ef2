// The status page. Its files hold no data, so they need no token; the page then asks for one.

#include "server/routes/routes.h"

namespace blobpool::server {
namespace {

// #embed is part of C++26.
#ifdef __clang__
#pragma clang diagnostic ignored "-Wc23-extensions"
#endif
constexpr unsigned char kDocument[] = {
#embed "status_page/index.html"
};
constexpr unsigned char kStyle[] = {
#embed "status_page/page.css"
};
constexpr unsigned char kPageScript[] = {
#embed "status_page/page.js"
};
constexpr unsigned char kChartScript[] = {
#embed "status_page/chart.js"
};
constexpr unsigned char kFormatScript[] = {
#embed "status_page/format.js"
};
constexpr unsigned char kPlotsScript[] = {
#embed "status_page/plots.js"
};
constexpr unsigned char kBillScript[] = {
#embed "status_page/bill.js"
};
constexpr unsigned char kTableHealthScript[] = {
#embed "status_page/table_health.js"
};
constexpr unsigned char kTablesScript[] = {
#embed "status_page/tables.js"
};

Task<ApiResult> send_asset(const char* content_type, std::span<const unsigned char> content) {
  const std::string_view text(reinterpret_cast<const char*>(content.data()), content.size());
  http::ServerResponse response = make_response(content_type, Bytes(nullptr, text));
  response.headers.add("Content-Security-Policy",
                       "default-src 'self'; img-src data:; frame-ancestors 'none'");
  response.headers.add("Cache-Control", "no-cache");
  co_return response;
}

Task<ApiResult> get_history(const ApiRequest& request, const History& history) {
  CO_ASSIGN_OR_RETURN(const std::uint64_t after_time_ms, request.get_number("after", 0));
  co_return make_json_response(history.describe_samples(after_time_ms));
}

}  // namespace

void add_status_page_routes(Router& router, const History& history) {
  const auto add_asset = [&](const char* path, const char* content_type,
                             std::span<const unsigned char> content) {
    router.add_route(
        {.method = "GET",
         .pattern = path,
         .handler = [=](const ApiRequest&) { return send_asset(content_type, content); },
         .is_public = true});
  };
  add_asset("/", "text/html; charset=utf-8", kDocument);
  add_asset("/page.css", "text/css; charset=utf-8", kStyle);
  add_asset("/page.js", "text/javascript; charset=utf-8", kPageScript);
  add_asset("/chart.js", "text/javascript; charset=utf-8", kChartScript);
  add_asset("/format.js", "text/javascript; charset=utf-8", kFormatScript);
  add_asset("/plots.js", "text/javascript; charset=utf-8", kPlotsScript);
  add_asset("/bill.js", "text/javascript; charset=utf-8", kBillScript);
  add_asset("/table_health.js", "text/javascript; charset=utf-8", kTableHealthScript);
  add_asset("/tables.js", "text/javascript; charset=utf-8", kTablesScript);
  router.add_route({"GET",
                    "/v1/history",
                    [&history](const ApiRequest& request) { return get_history(request, history); },
                    {"after"}});
}

}  // namespace blobpool::server
