#include "tls/channel.hpp"

#include <algorithm>
#include <stdexcept>

#include "base/process_failure.hpp"
#include "tls/exit_gate.hpp"
#include "tls/records.hpp"

namespace holdfast::tls {
namespace {

constexpr std::uint8_t kFormat = 1;
// With room to be encrypted in place, so that no copy is left behind.
constexpr std::size_t kSavedSize = 448;
// Points that are closer than this are not worth their memory.
constexpr std::uint64_t kLeastStride = std::uint64_t{4} << 10;
// s2n-tls takes no handshake message of more than half this.
constexpr std::uint64_t kLongestStrideWithoutData = std::uint64_t{128} << 10;
// Records are kept while any of their data is unconsumed, so limits on data must limit them too.
// One byte in a record of its own grows less than this, with any cipher suite and no padding.
constexpr std::uint64_t kMostExpansion = 128;
constexpr std::uint64_t kSpareInput = std::uint64_t{1} << 20;
// The default limit on a handshake.
constexpr std::chrono::seconds kLongestRefusal{30};
// A record with an alert, in any cipher suite.
constexpr std::size_t kLongestAlert = 128;

// An alert, a handshake record, or a ClientHello in the form of SSL 2, which old terminals send.
bool may_begin_tls(std::uint8_t first) { return first == 21 || first == 22 || first >= 0x80; }

// Saved numbers are big-endian.
template <typename T>
void put(std::string& saved, T value) {
  for (int shift = 8 * (sizeof value - 1); shift >= 0; shift -= 8) {
    saved.push_back(static_cast<char>(value >> shift));
  }
}

void require_known(bool holds) {
  if (!holds) throw std::runtime_error("a session's TLS state has a format that is not known");
}

std::string_view take(std::string_view& saved, std::size_t size) {
  require_known(size <= saved.size());
  const std::string_view front = saved.substr(0, size);
  saved.remove_prefix(size);
  return front;
}

template <typename T>
T take(std::string_view& saved) {
  std::uint64_t value = 0;
  for (const char byte : take(saved, sizeof(T))) value = value << 8 | static_cast<uint8_t>(byte);
  return static_cast<T>(value);
}

}  // namespace

template <typename Step>
bool Channel::attempt(Step step) {
  const ExitGate gate;
  try {
    if (failure_.empty()) step();
  } catch (const std::runtime_error& error) {
    if (const auto* const leaky = dynamic_cast<const LeakyFailure*>(&error)) {
      silent_until_ = Clock::now() + leaky->delay;
    }
    failure_ = error.what();
    handshake_.reset();
  }
  return failure_.empty();
}

Channel::Channel(std::shared_ptr<const Config> config, const Address& peer, StreamWindow& input,
                 StreamWindow& output)
    : input_(input), output_(output), taken_(input.begin()), role_(config->role()) {
  attempt([&] { handshake_ = config->begin(peer); });
}

Channel::Channel(std::string_view saved, StreamWindow& input, StreamWindow& output)
    : input_(input), output_(output), taken_(input.begin()) {
  engine();
  require_known(take<std::uint8_t>(saved) == kFormat);
  role_ = take<std::uint8_t>(saved) != 0 ? Role::client : Role::server;
  if (saved.empty()) {
    failure_ = "the handshake was interrupted";
    return;
  }
  loaded_offset_ = take<std::uint64_t>(saved);
  const auto load = [&](Direction& direction, std::uint64_t wire) {
    Point& point = direction.points.emplace_back(Point{.wire = wire});
    point.clear = take<std::uint64_t>(saved);
    point.key_updates = take<std::uint32_t>(saved);
    point.state.size = take<std::uint8_t>(saved);
    require_known(point.state.size <= point.state.bytes.size());
    std::ranges::copy(take(saved, point.state.size), point.state.bytes.begin());
    direction.clear.drop_before(point.clear);
  };
  load(received_, input.begin());
  load(sent_, output.end());
  require_known(saved.empty());
  key_updates_ = received_.points.back().key_updates;
  ending_ = sent_.closed();
  receive();
}

void Channel::save(std::uint64_t consumed, std::string& saved) const {
  explicit_bzero(saved.data(), saved.size());
  saved.clear();
  saved.reserve(kSavedSize);
  put(saved, kFormat);
  put<std::uint8_t>(saved, role_ == Role::client ? 1 : 0);
  if (!established()) return;
  put(saved, consumed);
  for (const Point* const point : {&*point_before(consumed), &sent_.points.back()}) {
    put(saved, point->clear);
    put(saved, point->key_updates);
    put(saved, point->state.size);
    saved.append(reinterpret_cast<const char*>(point->state.bytes.data()), point->state.size);
  }
}

bool Channel::receive() {
  return attempt([&] {
    if (!established()) shake_hands();
    if (established()) decrypt();
    if (!established() && is_bloated()) throw std::runtime_error("the handshake is too long");
  });
}

bool Channel::is_bloated() const {
  return input_.size() > kSpareInput + (kMostExpansion * received_.clear.size());
}

bool Channel::may_be_refused() const {
  if (role_ != Role::client || !established() || received_.clear.end() > 0 ||
      !received_.points.back().state.is_tls13()) {
    return false;
  }
  const bool silent = taken_ == received_.points.front().wire;
  return !failure_.empty() || (silent && Clock::now() < began_ + kLongestRefusal);
}

bool Channel::only_close_notify_from(std::uint64_t offset) const {
  const std::string_view rest = output_.from(offset);
  if (!sent_.closed() || rest.size() > kLongestAlert) return false;
  // It is the last record, so no other may begin after the start of these bytes.
  for (std::size_t at = 1; at + 3 < rest.size(); ++at) {
    const std::string_view tail = rest.substr(at);
    if (tail.substr(1).starts_with("\3\3") && whole_records(tail) == tail.size()) return false;
  }
  return true;
}

void Channel::shake_hands() {
  std::string_view rest = input_.from(taken_);
  // s2n-tls would wait for a record of whatever length a message in clear text seems to give.
  if (taken_ == 0 && !rest.empty() && !may_begin_tls(static_cast<std::uint8_t>(rest.front()))) {
    throw std::runtime_error("the peer does not speak TLS");
  }
  Point first;
  const bool complete = handshake_->advance(rest, output_, first.state);
  taken_ = input_.end() - rest.size();
  if (!complete) return;
  handshake_.reset();
  first.wire = taken_;
  received_.points.push_back(first);
  first.wire = output_.end();
  sent_.points.push_back(first);
}

void Channel::decrypt() {
  auto& [points, clear] = received_;
  const std::size_t fresh = received_.closed() ? 0 : whole_records(input_.from(taken_));
  if (fresh > 0) {
    taken_ += fresh;
    Point next = points.back();
    clear.truncate(next.clear);
    const Decrypted found = engine().decrypt(
        role_, next.state, input_.from(next.wire).substr(0, taken_ - next.wire), clear);
    key_updates_ = next.key_updates += found.requested_updates;
    // A state leaves out the first part of a message that spans records, as a server's
    // NewSessionTicket may. Only application data shows that there is no such part.
    if (role_ == Role::client && !found.ends_with_data && !next.state.closed() &&
        taken_ - next.wire < kLongestStrideWithoutData) {
      return;
    }
    next.wire = taken_;
    next.clear = clear.end();
    if (points.size() > 1 && points.back().wire - points.rbegin()[1].wire < kLeastStride) {
      points.pop_back();
    }
    points.push_back(next);
  }
  // RFC 8446, section 6.1: whatever follows close_notify is ignored.
  if (received_.closed()) points.back().wire = input_.end();
}

std::vector<Channel::Point>::const_iterator Channel::point_before(std::uint64_t consumed) const {
  return std::ranges::upper_bound(received_.points, consumed, {}, &Point::clear) - 1;
}

std::uint64_t Channel::needed_from(std::uint64_t consumed) const {
  return established() ? point_before(consumed)->wire : taken_;
}

void Channel::drop_input_before(std::uint64_t consumed) {
  input_.drop_before(needed_from(consumed));
  if (!established()) return;
  received_.points.erase(received_.points.begin(), point_before(consumed));
  received_.clear.drop_before(received_.points.front().clear);
}

bool Channel::seal() {
  if (!established() || (unsealed() == 0 && ending_ == sent_.closed())) return failure_.empty();
  if (!failure_.empty()) return false;
  Point next = sent_.points.back();
  const Plaintext clear{.bytes = sent_.clear.from(next.clear),
                        .after_key_update = next.key_updates != key_updates_,
                        .before_close_notify = ending_};
  try {
    const ExitGate gate;
    engine().encrypt(role_, next.state, clear, output_);
  } catch (const std::runtime_error& error) {  // No peer can cause that.
    output_.truncate(next.wire);
    throw ProcessFailure(std::string("encrypt a TLS record: ") + error.what());
  }
  next.wire = output_.end();
  next.clear = sent_.clear.end();
  next.key_updates = key_updates_;
  sent_.points.push_back(next);
  return true;
}

void Channel::roll_back(std::uint64_t offset) {
  if (offset == sent()) return;
  auto& [points, clear] = sent_;
  while (points.size() > 1 && (points.back().clear > offset || sent_.closed())) points.pop_back();
  if (established()) output_.truncate(points.back().wire);
  clear.truncate(offset);
  ending_ = false;
}

void Channel::confirm(std::uint64_t output_end) {
  auto& [points, clear] = sent_;
  const auto after = std::ranges::upper_bound(points, output_end, {}, &Point::wire);
  if (after == points.begin()) return;
  points.erase(points.begin(), after - 1);
  clear.drop_before(points.front().clear);
}

}  // namespace holdfast::tls
