#include <gmock/gmock.h>

#include <map>

#include "api/tar_parser.h"
#include "api/tar_writer.h"
#include "base/errors.h"

namespace blobpool::api {
namespace {

using ::testing::HasSubstr;
using Files = std::map<std::string, std::string>;

std::string write_tar(const Files& files) {
  TarWriter writer;
  for (const auto& [path, content] : files) {
    writer.begin_file(path, content.size());
    writer.append_bytes(Bytes(content));
  }
  writer.finish();
  return std::string(writer.take_output().flatten().get_view());
}

Result<Files> parse_tar(std::string tar, std::size_t piece_size) {
  const Bytes input(std::move(tar));
  TarParser parser;
  Files files;
  std::string* content = nullptr;
  for (std::size_t offset = 0;;) {
    const Bytes piece = input.get_slice(offset, piece_size);
    offset += piece.size();
    ASSIGN_OR_RETURN(const std::vector<TarEvent> events, parser.parse_next(piece));
    for (const TarEvent& event : events) {
      if (const auto* file = std::get_if<TarFile>(&event)) {
        content = &files[file->path];
      } else {
        content->append(std::get<Bytes>(event).get_view());
      }
    }
    if (piece.empty()) return files;
  }
}

std::string get_error_message(const std::string& tar) {
  const Result<Files> files = parse_tar(tar, 700);
  EXPECT_TRUE(has_error(files, ErrorCode::invalid_argument));
  return files ? "" : files.error().message;
}

Files make_sample_files() {
  return {{"empty", ""},
          {"directory/one block", std::string(512, 'a')},
          {"zeros", std::string(1500, '\0')},
          {std::string(300, 'n') + "é", "long name"}};
}

TEST(TarTest, ParsesItsOwnOutputAtEveryPieceSize) {
  const std::string tar = write_tar(make_sample_files()) + std::string(3000, '\0');
  for (const std::size_t piece_size : {1, 7, 511, 512, 513, 1024, 4000, 100'000}) {
    EXPECT_EQ(parse_tar(tar, piece_size), make_sample_files()) << piece_size;
  }
}

TEST(TarTest, RefusesEveryTruncation) {
  const std::string tar = write_tar(make_sample_files());
  for (std::size_t size = 0; size < tar.size(); ++size) {
    EXPECT_THAT(get_error_message(tar.substr(0, size)), HasSubstr("truncated")) << size;
  }
}

TEST(TarTest, RefusesDataAfterTheEndMarkerAtEveryPieceSize) {
  const std::string tar = write_tar({{"a", "1"}});
  for (const std::size_t piece_size : {1, 512, 700, 100'000}) {
    for (const std::string& suffix : {std::string("x"), std::string(5000, '\0') + tar}) {
      const Result<Files> files = parse_tar(tar + suffix, piece_size);
      ASSERT_FALSE(files);
      EXPECT_THAT(files.error().message, HasSubstr("data follows the end-of-archive marker"));
    }
  }
}

TEST(TarTest, RefusesADamagedOrZeroedHeader) {
  std::string tar = write_tar({{"a", "1"}, {"b", "2"}});
  tar[1024] = 'c';
  EXPECT_THAT(get_error_message(tar), HasSubstr("malformed tar at offset=1024"));
  tar.replace(1024, 512, 512, '\0');
  EXPECT_THAT(get_error_message(tar), HasSubstr("no end-of-archive marker"));
}

TEST(TarTest, RefusesAZeroedHeaderAfterALongName) {
  std::string tar = write_tar({{"a", "1"}, {std::string(300, 'n'), ""}});
  tar.replace(2048, 512, 512, '\0');
  EXPECT_THAT(get_error_message(tar), HasSubstr("no end-of-archive marker at offset=1024"));
}

TEST(TarTest, NormalizesSafePathsAndRefusesOthers) {
  EXPECT_EQ(parse_tar(write_tar({{"./a//b/./c..", "1"}}), 512), (Files{{"a/b/c..", "1"}}));
  EXPECT_THAT(get_error_message(write_tar({{"/a", ""}})), HasSubstr("absolute"));
  EXPECT_THAT(get_error_message(write_tar({{"a/../b", ""}})), HasSubstr("'..'"));
}

TEST(TarTest, SharesFileContentInBothDirections) {
  const Bytes content(std::string(100'000, 'x'));
  TarWriter writer;
  writer.begin_file("a", content.size());
  writer.append_bytes(content);
  const ByteChain tar = writer.take_output();

  TarParser parser;
  std::vector<TarEvent> events;
  for (const Bytes& segment : tar.get_segments()) events = parser.parse_next(segment).value();

  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(static_cast<const void*>(std::get<Bytes>(events[0]).data()), content.data());
}

}  // namespace
}  // namespace blobpool::api
