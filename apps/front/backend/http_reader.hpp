// Reads HTTP/1.1 messages. This keeps Boost.Beast's headers out of all other files.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

namespace holdfast::front {

struct HttpMessage {
  unsigned status = 0;  // Of a response.
  std::string method;   // These two are of a request.
  std::string target;
  std::string body;
  bool keeps_alive = false;
};

struct BadHttp : std::runtime_error {
  using runtime_error::runtime_error;
};

class HttpReader {
 public:
  enum class Reads : std::uint8_t { requests, responses };
  class Parser;

  HttpReader(Reads reads, std::size_t longest_body);
  ~HttpReader();

  // Removes from `input` what it has read, which is at most one message, and gives that once it is
  // whole. Interim responses are skipped. Throws BadHttp.
  std::optional<HttpMessage> read(std::string_view& input);
  // Gives a response that has no length, and so ends with the connection.
  std::optional<HttpMessage> read_end();

 private:
  std::unique_ptr<Parser> parser_;
};

}  // namespace holdfast::front
