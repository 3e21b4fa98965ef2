#include <gmock/gmock.h>

#include "http/fields.h"
#include "http/url.h"

namespace blobpool::http {
namespace {

using ::testing::ElementsAre;

TEST(TargetTest, DecodesSegmentsAndParameters) {
  const Target target = parse_target("/a%2Fb/c+d/../é|/?x=1+2&flag&x=%26=&").value();
  EXPECT_EQ(target.path, "/a/b/c+d/../é|/");
  EXPECT_THAT(target.segments, ElementsAre("a/b", "c+d", "..", "é|", ""));
  EXPECT_THAT(target.find_parameters("x"), ElementsAre("1 2", "&="));
  EXPECT_EQ(target.find_parameter("flag"), "");
  EXPECT_EQ(target.find_parameter("absent"), std::nullopt);
}

TEST(TargetTest, RefusesMalformedTargets) {
  for (const char* target : {"", "a", "/%", "/%4", "/%zz", "/?a=%"}) {
    EXPECT_TRUE(has_error(parse_target(target), ErrorCode::invalid_argument)) << target;
  }
}

TEST(TargetTest, EveryByteSurvivesEncoding) {
  std::string text;
  for (int byte = 0; byte < 256; ++byte) text += static_cast<char>(byte);
  const Target target =
      parse_target("/" + encode_component(text) + format_query({{text, text}})).value();
  EXPECT_THAT(target.segments, ElementsAre(text));
  EXPECT_EQ(target.find_parameter(text), text);
  EXPECT_EQ(encode_path("a b/~+"), "a%20b/~%2B");
}

TEST(AddressTest, ParsesHostAndPort) {
  EXPECT_EQ(parse_host_port("[::1]:80")->host, "::1");
  EXPECT_EQ(parse_host_port("[::1]:80")->to_string(), "[::1]:80");
  EXPECT_EQ(parse_host_port("host:0")->port, 0);
  for (const char* text : {"host", "host:", ":80", "host:65536", "host:8x", "user@host:80"}) {
    EXPECT_FALSE(parse_host_port(text)) << text;
  }
}

TEST(AddressTest, RecognizesOnlyLoopbackAsLoopback) {
  for (const char* host : {"localhost", "127.0.0.2", "::1"}) {
    EXPECT_TRUE(HostPort{host}.is_loopback()) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "127.0.0.1.example"}) {
    EXPECT_FALSE(HostPort{host}.is_loopback()) << host;
  }
}

TEST(AddressTest, OriginOmitsDefaultPort) {
  EXPECT_EQ(parse_origin("https://host:443/")->to_string(), "https://host");
  EXPECT_EQ(parse_origin("http://[::1]:443")->get_authority(), "[::1]:443");
  for (const char* url : {"host:80", "ftp://host", "http://host/path", "http://", "http://h?q"}) {
    EXPECT_FALSE(parse_origin(url)) << url;
  }
  EXPECT_FALSE(parse_origin("http://user:secret@host").error().message.contains("secret"));
}

TEST(RangeTest, ResolvesEachForm) {
  const auto resolve = [](std::string_view value, std::uint64_t size) {
    return parse_range(value).value().resolve_range(size);
  };
  EXPECT_EQ(resolve("bytes=2-4", 10), (ByteRange{2, 3}));
  EXPECT_EQ(resolve("bytes=2-", 10), (ByteRange{2, 8}));
  EXPECT_EQ(resolve("bytes=2-18446744073709551615", 10), (ByteRange{2, 8}));
  EXPECT_EQ(resolve("bytes=-3", 10), (ByteRange{7, 3}));
  EXPECT_EQ(resolve("bytes=-30", 10), (ByteRange{0, 10}));
  EXPECT_EQ(resolve("bytes=10-", 10), std::nullopt);
  EXPECT_EQ(resolve("bytes=-0", 10), std::nullopt);
  EXPECT_EQ(resolve("bytes=-1", 0), std::nullopt);
}

TEST(RangeTest, RefusesMalformedValues) {
  for (const char* value : {"2-4", "bytes=", "bytes=-", "bytes=4", "bytes=4-2", "bytes=1-2,4-5",
                            "bytes=+1-2", "bytes=1--2", "bytes=0-99999999999999999999"}) {
    EXPECT_FALSE(parse_range(value)) << value;
  }
}

TEST(RangeTest, ParsesContentRange) {
  EXPECT_EQ(format_content_range({2, 3}, 10), "bytes 2-4/10");
  EXPECT_EQ(parse_content_range("bytes 2-4/10").value().range, (ByteRange{2, 3}));
  for (const char* value : {"bytes 2-10/10", "bytes */10", "bytes 2-/10", "bytes 2-4"}) {
    EXPECT_FALSE(parse_content_range(value)) << value;
  }
}

TEST(DateTest, ConvertsInBothDirections) {
  const WallTime time{784111777s};
  EXPECT_EQ(format_date(time + 999ms), "Sun, 06 Nov 1994 08:49:37 GMT");
  EXPECT_EQ(parse_date("Sun, 06 Nov 1994 08:49:37 GMT"), time);
  EXPECT_FALSE(parse_date("infinite-future"));
  EXPECT_FALSE(parse_date(""));
}

}  // namespace
}  // namespace blobpool::http
