// An application on the client library that does only as a test tells it: one JSON command a line
// on standard input, one JSON reply a line on standard output. harness/puppet.py is the other end.
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "base/check.hpp"
#include "holdfast/owner.hpp"

namespace {

using holdfast::check;
using Bytes = std::vector<std::byte>;
using Json = nlohmann::json;
using Offset = std::uint64_t;

constexpr std::size_t kChunk = 1 << 20;

// `count` bytes, at most kChunk, of the stream that harness/streams.py defines.
std::span<const std::byte> pattern(Offset offset, std::size_t count) {
  constexpr Offset kPeriod = 65521;
  static const Bytes bytes = [] {
    Bytes made(kPeriod + kChunk);
    for (Offset i = 0; i < made.size(); ++i) made[i] = std::byte(i % kPeriod * 2654435761 >> 13);
    return made;
  }();
  return std::span(bytes).subspan(offset % kPeriod, count);
}

std::string to_hex(std::span<const std::byte> bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

Bytes from_hex(const std::string& text) {
  Bytes bytes(text.size() / 2);
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    bytes[i] = std::byte(std::stoi(text.substr(2 * i, 2), nullptr, 16));
  }
  return bytes;
}

Json name_of(std::error_code code) {
  if (!code) return nullptr;
  if (code.category() != holdfast::error_category()) return strerrorname_np(code.value());
#define NAME(errc) \
  if (code == holdfast::Errc::errc) return #errc;
  // clang-format off
  NAME(no_daemon) NAME(unknown_service) NAME(not_permitted) NAME(version_mismatch)
  NAME(wrong_address) NAME(store_taken) NAME(standing_by) NAME(fenced) NAME(forked)
  NAME(damaged_ticket) NAME(foreign_ticket) NAME(session_owned) NAME(past_read) NAME(bad_position)
  NAME(socket_closed) NAME(unfinished) NAME(too_few_files) NAME(table_full) NAME(try_again)
  NAME(finished) NAME(gone) NAME(reset_by_peer) NAME(aborted) NAME(reset_by_operator)
  NAME(hold_expired) NAME(input_behind) NAME(input_ahead) NAME(output_missing) NAME(unproven)
  NAME(filter_bypassed) NAME(unconfirmed) NAME(stale_store) NAME(no_record) NAME(rebooted)
  NAME(socket_misused) NAME(message_too_long) NAME(crashes_application) NAME(timed_out)
  NAME(bad_message)
#undef NAME
  return code.message();
  // clang-format on
}

// A count from Session::read() or write(), or nothing if the call would block.
std::optional<std::size_t> transferred(ssize_t result) {
  if (result == -EAGAIN) return std::nullopt;
  if (result < 0) throw std::system_error(static_cast<int>(-result), std::generic_category());
  return result;
}

holdfast::ResumeRequest resume_request(const Json& command) {
  return {.ticket = holdfast::Ticket::parse(from_hex(command.at("ticket"))),
          .position = {.input = command.value("input", Offset{0}),
                       .output_begin = command.value("output_begin", Offset{0}),
                       .output_end = command.value("output_end", Offset{0}),
                       .input_ended = command.value("input_ended", false),
                       .output_ended = command.value("output_ended", false),
                       .version = command.value("version", Offset{0})},
          .input_paused = command.value("input_paused", false)};
}

// A session, how far its streams have come, and how far the pump is to take them.
struct Stream {
  holdfast::Session session;
  Offset read = 0;
  Offset written = 0;
  Offset read_to = 0;
  Offset write_to = 0;
  std::exception_ptr failure;
  bool read_ended = false;
  std::optional<holdfast::Position> saved;  // What its store would have. Nothing without versions.
  std::error_code refusal;                  // Of the last save.

  // Stands for saving the session that far. A failure shows in the commit or write that follows.
  void save(holdfast::Position reach) {
    if (!saved) return;
    saved = {.input = std::max(saved->input, reach.input),
             .output_end = std::max(saved->output_end, reach.output_end),
             .input_ended = saved->input_ended || reach.input_ended,
             .output_ended = saved->output_ended || reach.output_ended,
             .version = session.record().next_version()};
    refusal = session.record().confirm(*saved);
  }

  void commit(Offset offset, holdfast::CommitOptions options = {}) {
    if (options.input_ended ? read_ended && offset == read : offset <= read) {
      save({.input = offset, .input_ended = options.input_ended});
    }
    session.commit(offset, options);
  }

  std::size_t write(std::span<const std::byte> bytes) {
    save({.output_end = written + bytes.size()});
    const std::size_t count = transferred(session.write(bytes)).value_or(0);
    written += count;
    return count;
  }

  [[nodiscard]] short wanted_events() const {
    if (failure) return 0;
    return static_cast<short>((read < read_to ? POLLIN : 0) | (written < write_to ? POLLOUT : 0));
  }

  bool pump_input() {
    static Bytes buffer(kChunk);
    if (read >= read_to) return false;
    const auto room = std::span(buffer).first(std::min<Offset>(kChunk, read_to - read));
    const auto count = transferred(session.read(room));
    if (!count) return false;
    if (*count == 0) throw std::runtime_error(fmt::format("the input ended at {}", read));
    if (std::memcmp(room.data(), pattern(read, *count).data(), *count) != 0) {
      throw std::runtime_error(fmt::format("wrong input in [{}, {})", read, read + *count));
    }
    commit(read += *count);
    return true;
  }

  bool pump_output() {
    if (written >= write_to) return false;
    return write(pattern(written, std::min<Offset>(kChunk, write_to - written))) > 0;
  }

  // True if anything moved.
  bool pump() {
    try {
      if (failure) return false;
      const bool has_read = pump_input();
      return pump_output() || has_read;
    } catch (const std::exception&) {
      failure = std::current_exception();
      return false;
    }
  }
};

Json run_on_stream(Stream& stream, const std::string& op, const Json& command) {
  holdfast::Session& session = stream.session;
  if (op == "read") {
    Bytes buffer(command.at("limit").get<std::size_t>());
    const auto count = transferred(session.read(buffer));
    stream.read += count.value_or(0);
    stream.read_ended |= count == 0;
    return count ? Json(to_hex(std::span(buffer).first(*count))) : Json();
  }
  if (op == "write") return stream.write(from_hex(command.at("data")));
  if (op == "save") {
    stream.save({});
    if (stream.refusal) throw std::system_error(stream.refusal);
    return stream.saved.value().version;
  }
  if (op == "progress") {
    if (stream.failure) std::rethrow_exception(stream.failure);
    return {stream.read, stream.written};
  }
  if (op == "acknowledged") {
    const auto acknowledged = session.acknowledged();
    return {acknowledged.offset, acknowledged.ended};
  }
  if (op == "end_reason") return name_of(session.end_reason());
  if (op == "commit") {
    stream.commit(command.at("offset"), {.input_ended = command.at("input_ended"),
                                         .reply_follows = command.at("reply_follows")});
  } else if (op == "pump") {
    stream.read_to = command.at("read_to");
    stream.write_to = command.at("write_to");
  } else if (op == "set_option") {
    const int value = command.at("value");
    check(setsockopt(session.fd(), command.at("level"), command.at("name"), &value, sizeof value),
          "setting a socket option");
  } else if (op == "keep_option") {
    session.set_option(command.at("level"), command.at("name"), command.at("value"));
  } else if (op == "pause") {
    session.pause_input(command.at("paused"));
  } else if (op == "end_output") {
    stream.save({.output_end = stream.written, .output_ended = true});
    session.end_output();
  } else if (op == "close") {
    session.close();
  } else if (op == "abort") {
    session.abort();
  } else {
    throw std::invalid_argument("unknown command " + op);
  }
  return nullptr;
}

class Puppet {
 public:
  // Pumps and processes the owner's events until a command is waiting.
  void wait_for_command() {
    for (;;) {
      bool moved = false;
      std::vector<pollfd> fds = {{STDIN_FILENO, POLLIN},
                                 {owner_ && !takes_turns_ ? owner_->event_fd() : -1, POLLIN}};
      for (auto& [handle, stream] : streams_) {
        moved |= stream.pump();
        if (const short events = stream.wanted_events())
          fds.push_back({stream.session.fd(), events});
      }
      check(poll(fds.data(), fds.size(), moved ? 0 : -1), "polling");
      if (fds[1].revents != 0) process_events();
      if (fds[0].revents != 0) return;
    }
  }

  Json answer(const Json& command) {
    try {
      return {{"result", run(command.at("op"), command)}};
    } catch (const std::system_error& error) {
      return {{"error", name_of(error.code())}, {"message", error.what()}};
    } catch (const std::exception& error) {
      return {{"error", "exception"}, {"message", error.what()}};
    }
  }

 private:
  Json run(const std::string& op, const Json& command) {
    if (op == "drop") return streams_.erase(command.at("session").get<int>());
    if (command.contains("session")) {
      return run_on_stream(streams_.at(command.at("session").get<int>()), op, command);
    }
    if (op == "open") return open(command);
    if (op == "fork") return fork_sleeper();
    if (op == "accept") return accept();
    if (op == "recover_and_connect") owner().finish_recovery();
    if (op.ends_with("connect")) return connect(address_in(command));
    if (op == "resume") return resume(resume_request(command));
    if (op == "dry_run") return name_of(owner().dry_run(std::array{resume_request(command)}).at(0));
    if (op == "state") return {{"active", owner().active()}, {"fenced", fenced_}};
    if (op == "listen") {
      listeners_.push_back(owner().listen(address_in(command)));
    } else if (op == "abandon") {
      owner().abandon(resume_request(command).ticket);
    } else if (op == "finish_recovery") {
      owner().finish_recovery();
    } else if (op == "take_turn") {
      takes_turns_ = true;
      process_events();
    } else if (op == "take_over") {
      owner().take_over();
    } else if (op == "release") {
      owner().release();
    } else {
      throw std::invalid_argument("unknown command " + op);
    }
    return nullptr;
  }

  holdfast::Owner& owner() {
    if (!owner_) throw std::logic_error("no owner is open");
    return *owner_;
  }

  static holdfast::Address address_in(const Json& command) {
    return holdfast::Address::parse(command.at("address").get<std::string>());
  }

  static Json fork_sleeper() {
    const pid_t child = check(fork(), "forking");
    if (child != 0) return child;
    for (;;) pause();
  }

  Json open(const Json& command) {
    using enum holdfast::IfTaken;
    const std::map<std::string, holdfast::IfTaken> choices = {
        {"refuse", refuse}, {"stand_by", stand_by}, {"take_over", take_over}};
    versions_ = command.value("versions", true);
    owner_.emplace(holdfast::OwnerOptions{.service = command.at("service"),
                                          .store_id = command.at("store_id"),
                                          .if_taken = choices.at(command.at("if_taken")),
                                          .plain = command.at("plain"),
                                          .without_versions = true});
    return nullptr;
  }

  void process_events() {
    holdfast::Events events = owner().process_events();
    fenced_ |= events.fenced;
    std::ranges::move(events.accepted, std::back_inserter(arrivals_));
    std::ranges::move(events.connected, std::back_inserter(arrivals_));
  }

  Json accept() {
    for (const auto& listener : listeners_) {
      if (!arrivals_.empty()) break;
      std::ranges::move(owner().accept(listener.get(), 1), std::back_inserter(arrivals_));
    }
    if (arrivals_.empty()) return nullptr;
    Json description = keep(std::move(arrivals_.front()));
    arrivals_.pop_front();
    return description;
  }

  Json connect(const holdfast::Address& upstream) {
    holdfast::UniqueFd socket = owner().connect(upstream);
    pollfd writable{socket.get(), POLLOUT};
    check(poll(&writable, 1, -1), "connecting");
    return keep(owner().claim(std::move(socket)));
  }

  Json resume(const holdfast::ResumeRequest& request) {
    holdfast::Resumed resumed = std::move(owner().resume({&request, 1}).at(0));
    if (!resumed.session) throw std::system_error(resumed.error);
    return keep(std::move(*resumed.session), request.position);
  }

  Json keep(holdfast::Session session, std::optional<holdfast::Position> resumed = {}) {
    const holdfast::Ticket ticket = session.ticket();
    const Offset output = session.output_start();
    holdfast::VersionRecord record = session.record();
    if (versions_ && !resumed) record.promise_versions();
    const holdfast::Position position = resumed.value_or(holdfast::Position{});
    Stream stream{std::move(session), position.input, output};
    stream.read_ended = position.input_ended;
    if (versions_) stream.saved = position;
    streams_.emplace(++last_handle_, std::move(stream));
    return {{"session", last_handle_},
            {"ticket", to_hex(ticket.bytes())},
            {"id", ticket.id()},
            {"peer", ticket.peer().to_string()},
            {"protected", ticket.is_protected()},
            {"version", versions_ ? record.next_version() : 0},
            {"output_start", output}};
  }

  std::optional<holdfast::Owner> owner_;
  std::vector<holdfast::UniqueFd> listeners_;
  std::deque<holdfast::Session> arrivals_;
  std::map<int, Stream> streams_;
  int last_handle_ = 0;
  bool versions_ = true;
  bool fenced_ = false;
  bool takes_turns_ = false;  // It processes its events only when it is told to.
};

}  // namespace

int main() try {
  std::ios::sync_with_stdio(false);
  Puppet puppet;
  // A test waits for each reply, so no second command can hide in the stream's buffer.
  for (std::string line; puppet.wait_for_command(), std::getline(std::cin, line);) {
    std::cout << puppet.answer(Json::parse(line)) << '\n' << std::flush;
  }
} catch (const std::exception& error) {
  std::cerr << "holdfast-puppet: " << error.what() << '\n';
  return 1;
}
