#include "s3/server/xml_reply.h"

#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>

#include <sstream>

namespace blobpool::s3 {

XmlElement XmlElement::add_text(const char* name, std::string_view text) {
  node_.append_child(name).text().set(text.data(), text.size());
  return *this;
}

XmlElement XmlElement::add_number(const char* name, std::uint64_t number) {
  return add_text(name, fmt::to_string(number));
}

XmlElement XmlElement::add_time(const char* name, WallTime time) {
  return add_text(name,
                  fmt::format("{:%FT%T}.000Z", std::chrono::floor<std::chrono::seconds>(time)));
}

XmlReply::XmlReply(const char* root_name, bool has_namespace) {
  pugi::xml_node declaration = document_.append_child(pugi::node_declaration);
  declaration.append_attribute("version") = "1.0";
  declaration.append_attribute("encoding") = "UTF-8";
  pugi::xml_node root = document_.append_child(root_name);
  if (has_namespace) root.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
}

http::ServerResponse XmlReply::make_response() const {
  std::ostringstream stream;
  document_.save(stream, "", pugi::format_raw);
  // A parser turns a literal carriage return into a line feed, which would name another key.
  return make_xml_response(absl::StrReplaceAll(stream.view(), {{"\r", "&#xD;"}}));
}

http::ServerResponse make_xml_response(std::string xml) {
  return {.headers = {{"Content-Type", "application/xml"}}, .body = {Bytes(std::move(xml))}};
}

}  // namespace blobpool::s3
