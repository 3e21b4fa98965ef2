#pragma once

#include <pugixml.hpp>
#include <string_view>

#include "http/server.h"

namespace blobpool::s3 {

/// A handle to an element of an XmlReply.
class XmlElement {
 public:
  explicit XmlElement(pugi::xml_node node) : node_(node) {}

  /// Returns the new child.
  XmlElement add_element(const char* name) { return XmlElement(node_.append_child(name)); }

  /// Each of these appends a child with one value, and returns this element.
  XmlElement add_text(const char* name, std::string_view text);
  XmlElement add_number(const char* name, std::uint64_t number);
  XmlElement add_flag(const char* name, bool flag) {
    return add_text(name, flag ? "true" : "false");
  }
  XmlElement add_time(const char* name, WallTime time);

 private:
  pugi::xml_node node_;
};

class XmlReply {
 public:
  explicit XmlReply(const char* root_name, bool has_namespace = true);

  [[nodiscard]] XmlElement get_root() const { return XmlElement(document_.document_element()); }
  [[nodiscard]] http::ServerResponse make_response() const;

 private:
  pugi::xml_document document_;
};

http::ServerResponse make_xml_response(std::string xml);

}  // namespace blobpool::s3
