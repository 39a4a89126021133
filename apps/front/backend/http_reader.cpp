#include "backend/http_reader.hpp"

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

namespace holdfast::front {

class HttpReader::Parser {
 public:
  virtual ~Parser() = default;
  virtual std::optional<HttpMessage> read(std::string_view& input) = 0;
  virtual std::optional<HttpMessage> read_end() = 0;
};

namespace {

namespace http = boost::beast::http;

constexpr std::uint32_t kLongestHeader = 64 << 10;

template <bool kIsRequest>
class BeastParser final : public HttpReader::Parser {
 public:
  explicit BeastParser(std::size_t longest_body) : longest_body_(longest_body) { restart(); }

  // It is not eager, because an eager parser overlooks a Content-Length that is over its limit.
  std::optional<HttpMessage> read(std::string_view& input) override {
    while (!input.empty()) {
      boost::beast::error_code error;
      input.remove_prefix(parser_->put(boost::asio::buffer(input.data(), input.size()), error));
      if (error == http::error::need_more) break;
      if (error) throw BadHttp(error.message());
      if (!parser_->is_done()) continue;
      if (HttpMessage message = release(); message.status / 100 != 1) return message;
    }
    return std::nullopt;
  }

  std::optional<HttpMessage> read_end() override {
    if (!parser_->is_header_done() || !parser_->need_eof()) return std::nullopt;
    return release();
  }

 private:
  void restart() {
    parser_.emplace();
    parser_->header_limit(kLongestHeader);
    parser_->body_limit(longest_body_);
  }

  HttpMessage release() {
    auto& parsed = parser_->get();
    HttpMessage message{.body = std::move(parsed.body()), .keeps_alive = parser_->keep_alive()};
    if constexpr (kIsRequest) {
      message.method = parsed.method_string();
      message.target = parsed.target();
    } else {
      message.status = parsed.result_int();
    }
    restart();
    return message;
  }

  std::size_t longest_body_;
  std::optional<http::parser<kIsRequest, http::string_body>> parser_;
};

}  // namespace

HttpReader::HttpReader(Reads reads, std::size_t longest_body) {
  if (reads == Reads::requests) {
    parser_ = std::make_unique<BeastParser<true>>(longest_body);
  } else {
    parser_ = std::make_unique<BeastParser<false>>(longest_body);
  }
}

HttpReader::~HttpReader() = default;

std::optional<HttpMessage> HttpReader::read(std::string_view& input) {
  return parser_->read(input);
}

std::optional<HttpMessage> HttpReader::read_end() { return parser_->read_end(); }

}  // namespace holdfast::front
