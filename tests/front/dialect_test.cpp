#include "backend/dialect.hpp"

#include <gtest/gtest.h>

#include "backend/http_reader.hpp"

namespace holdfast::front {
namespace {

using namespace std::string_literals;

TEST(Patterns, MatchAWholeBodyOfAnyBytes) {
  const Patterns patterns{{"login *", "a?c", "\\*x*y"}};
  EXPECT_EQ(patterns.find("LOGIN \0\xff"s), 0);
  EXPECT_EQ(patterns.find("login "), 0);
  EXPECT_EQ(patterns.find("a\0c"s), 1);
  EXPECT_EQ(patterns.find("*xyxy"), 2);
  for (const char* body : {"", "login", "abcd", "ac", "axy", "*xyx"}) {
    EXPECT_FALSE(patterns.match(body)) << body;
  }
}

TEST(SignOns, AreKeptInOrderAndOneSortDoesNotPushOutAnother) {
  const Framing lines = Framing::delimiter("\n");
  const Dialect dialect{.sign_on = {{"user *", "use *"}}, .sign_off = {{"bye"}}};
  Standing standing;
  const std::string& kept = standing.sign_ons;
  const auto say = [&](const std::string& line) {
    dialect.update(standing, lines.find(line), "ok", lines);
  };
  for (const char* line : {"user a\n", "use 1\n", "pay\n", "use 2\n", "use 1\n"}) say(line);
  EXPECT_EQ(kept, "user a\nuse 1\nuse 2\nuse 1\n");
  for (const char* line : {"use 1\n", "user a\n", "use 1\n"}) say(line);
  EXPECT_EQ(kept, "user a\nuse 1\nuse 2\nuser a\nuse 1\n");
  say("bye\n");
  say("user a\n");
  for (int count = 10; count < 99; ++count) say("use " + std::to_string(count) + "\n");
  EXPECT_TRUE(kept.starts_with("user a\nuse 84\n") && kept.ends_with("use 98\n")) << kept;
  say("bye\n");
  EXPECT_EQ(kept, "");
}

TEST(Presets, Iso8583TellsRequestsFromResponsesAndSignOnsFromEchoTests) {
  const auto [framing, dialect] = preset_named("iso8583");
  const std::string message = "\0\0040200"s;
  EXPECT_EQ(framing.find(message).body, "0200");
  EXPECT_TRUE(dialect.sign_on.match("0800\x82\0fields001"s));
  EXPECT_FALSE(dialect.sign_on.match("0800\x82\0fields301"s));
  EXPECT_FALSE(dialect.sign_on.match("0200fields001"));
  EXPECT_TRUE(dialect.is_push("") && !dialect.sort_of("").wants_reply);
  for (const char* asks : {"0100", "0200", "0420", "1804"}) {
    EXPECT_TRUE(dialect.pushes.match(asks) && !dialect.no_reply.match(asks)) << asks;
  }
  for (const char* answers : {"0110", "0210", "0430", "1814"}) {
    EXPECT_TRUE(!dialect.pushes.match(answers) && dialect.no_reply.match(answers)) << answers;
  }
}

TEST(Presets, AModbusReplyHasItsRequestsTransactionNumber) {
  const auto [framing, dialect] = preset_named("modbus");
  const std::string request = "\x12\x34\0\0\0\6\1\3\0\0\0\1"s;
  EXPECT_EQ(framing.find(request).body, "\1\3\0\0\0\1"s);
  EXPECT_EQ(dialect.frame_reply(request, "\1\3\2\0\7"s, framing), "\x12\x34\0\0\0\5\1\3\2\0\7"s);
}

TEST(Presets, ARedisValueEndsWhereItDoesHoweverItArrives) {
  const auto [framing, dialect] = preset_named("redis");
  const std::string auth = "*2\r\n$4\r\nauth\r\n$3\r\na\nb\r\n";
  for (const std::string& value : {auth, "PING\r\n"s, "$-1\r\n"s, "*-1\r\n"s, "*0\r\n"s,
                                   "%1\r\n+a\r\n*2\r\n:1\r\n_\r\n"s, "|1\r\n+a\r\n+b\r\n:5\r\n"s}) {
    const std::string input = value + "+next\r\n";
    EXPECT_EQ(framing.find(input).message, value);
    for (std::size_t size = 0; size < value.size(); ++size) {
      const Frame frame = framing.find(std::string_view(value).substr(0, size));
      EXPECT_TRUE(!frame && !frame.error) << value << size;
    }
  }
  for (const std::string& command : {auth, "select 2\r\n"s, " \t\"select\"  2\n"s}) {
    EXPECT_TRUE(dialect.sort_of(command).signs_on) << command;
  }
  EXPECT_TRUE(dialect.sort_of("*1\r\n$5\r\nMULTI\r\n").binds);
  EXPECT_FALSE(dialect.sort_of("*2\r\n$3\r\nGET\r\n$4\r\nauth\r\n").signs_on);
  for (const char* bad : {"$x\r\n", "*\n", "$99999999999\r\n", "$2000000\r\n"}) {
    EXPECT_TRUE(framing.find(bad).error) << bad;
  }
}

// Each command is followed by the server's reply.
Standing redis_after(std::initializer_list<std::pair<std::string, std::string>> exchanges) {
  const auto [framing, dialect] = preset_named("redis");
  Standing standing;
  for (const auto& [command, reply] : exchanges) {
    const std::string line = command + "\r\n";
    EXPECT_EQ(dialect.sort_of(line, standing.bonds).wants_reply, !reply.empty()) << command;
    EXPECT_FALSE(dialect.is_push(reply)) << reply;
    dialect.update(standing, framing.find(line), reply.empty() ? "" : reply + "\r\n", framing);
  }
  return standing;
}

TEST(Redis, OnlyASignOnThatTookEffectIsRepeated) {
  const Standing standing = redis_after({{"SELECT 1", "-NOAUTH"},
                                         {"AUTH a", "+OK"},
                                         {"MULTI", "+OK"},
                                         {"SELECT 2", "+QUEUED"},
                                         {"DISCARD", "+OK"}});
  EXPECT_EQ(standing.sign_ons, "AUTH a\r\n");
  EXPECT_EQ(standing.bonds, 0);
  EXPECT_NE(redis_after({{"MULTI", "+OK"}, {"SELECT 2", "+QUEUED"}, {"EXEC", "*1\r\n+OK"}}).bonds,
            0);
}

TEST(Redis, SomeCommandsHaveNoReply) {
  const Standing standing = redis_after({{"", ""},
                                         {"  ", ""},
                                         {"*0", ""},
                                         {"*-1", ""},
                                         {"\"\"", "-ERR"},
                                         {"client reply skip", ""},
                                         {"GET a", ""},
                                         {"GET a", "$-1"},
                                         {"CLIENT REPLY OFF", ""},
                                         {"GET a", ""},
                                         {"GET a", ""},
                                         {"CLIENT REPLY ON", "+OK"},
                                         {"GET a", "$-1"}});
  EXPECT_EQ(standing.bonds, 0);
}

TEST(Redis, ATerminalIsBoundForAsLongAsTheServerKnowsMoreThanItsSignOns) {
  const auto left = [](const std::string& name, int count) {
    return ">3\r\n$" + std::to_string(name.size()) + "\r\n" + name +
           "\r\n$1\r\nc\r\n:" + std::to_string(count);
  };
  const std::pair<std::string, std::string> watch{"WATCH k", "+OK"};
  const std::pair<std::string, std::string> subscribe{"SUBSCRIBE c", left("subscribe", 1)};
  for (const Standing& bound :
       {redis_after({watch, {"DISCARD", "-ERR DISCARD without MULTI"}}), redis_after({subscribe}),
        redis_after({watch, {"MULTI", "+OK"}, {"UNWATCH", "+QUEUED"}}),
        redis_after({subscribe, {"UNSUBSCRIBE d", left("unsubscribe", 1)}}),
        redis_after(
            {{"SSUBSCRIBE c", left("ssubscribe", 1)}, {"UNSUBSCRIBE", left("unsubscribe", 0)}}),
        redis_after({{"CLIENT TRACKING on", "+OK"}})}) {
    EXPECT_NE(bound.bonds, 0);
  }
  for (const Standing& free :
       {redis_after({watch, {"UNWATCH", "+OK"}}), redis_after({{"MULTI", "-NOAUTH"}}),
        redis_after({watch, {"MULTI", "+OK"}, {"EXEC", "*-1"}}),
        redis_after({{"MULTI", "+OK"}, {"EXEC x", "-EXECABORT"}}),
        redis_after({subscribe, {"UNSUBSCRIBE", left("unsubscribe", 0)}}),
        redis_after({{"MONITOR", "+OK"}, {"RESET", "+RESET"}})}) {
    EXPECT_EQ(free.bonds, 0);
  }
}

// Feeds it a byte at a time, as Links would, and then ends the connection.
std::optional<HttpMessage> read_response(std::string_view text) {
  HttpReader reader(HttpReader::Reads::responses, 10);
  std::string input;
  for (const char byte : text) {
    std::string_view rest = input += byte;
    if (auto message = reader.read(rest)) return message;
    input.erase(0, input.size() - rest.size());
  }
  return reader.read_end();
}

TEST(HttpReader, ReadsEachWayToEndABody) {
  for (const char* text :
       {"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi", "HTTP/1.0 200 OK\r\n\r\nhi",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nh\r\n1\r\ni\r\n0\r\n\r\n",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nhi"}) {
    const HttpMessage response = read_response(text).value();
    EXPECT_EQ(response.status, 200) << text;
    EXPECT_EQ(response.body, "hi") << text;
    EXPECT_EQ(response.keeps_alive, text[7] == '1') << text;
  }
  EXPECT_EQ(read_response("HTTP/1.1 204 No Content\r\n\r\n").value().status, 204);
}

TEST(HttpReader, GivesNothingOfAResponseThatIsCutShortOrTooLong) {
  for (const char* text :
       {"", "HTTP/1.0 200 OK\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nhi",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n"}) {
    EXPECT_FALSE(read_response(text)) << text;
  }
  EXPECT_THROW(read_response("HTTP/1.1 200 OK\r\nContent-Length: 11\r\n\r\n"), BadHttp);
  EXPECT_THROW(read_response("HTTP/1.0 200 OK\r\n\r\n12345678901"), BadHttp);
  EXPECT_THROW(read_response("SSH-2.0-OpenSSH\r\n\r\n"), BadHttp);
}

}  // namespace
}  // namespace holdfast::front
