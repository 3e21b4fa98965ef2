#pragma once

#include <string_view>

namespace blobpool::clickhouse {

/// Splits SQL as a client writes it into words, quoted texts, heredocs and single punctuation
/// characters. It skips white space and comments, and reads no further than it is asked to, so any
/// bytes may follow a statement. A copy continues independently.
class ScriptLexer {
 public:
  explicit ScriptLexer(std::string_view text);

  /// A view of the text. It is empty at the end, and at a quote or comment that is not closed.
  [[nodiscard]] std::string_view peek_token() const { return token_; }
  std::string_view read_token();
  /// `keyword` is in upper case, and matches either case.
  [[nodiscard]] bool is_at(std::string_view keyword) const;
  /// Reads `keywords`, which are separated by spaces, only if all of them follow.
  bool consume_keywords(std::string_view keywords);
  /// Reads one token or, at "(", all up to the matching ")".
  void skip_term();

 private:
  std::string_view remaining_text_;
  std::string_view token_;
};

}  // namespace blobpool::clickhouse
