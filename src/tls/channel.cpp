#include "tls/channel.hpp"

#include <algorithm>
#include <stdexcept>

#include "base/process_failure.hpp"
#include "base/random.hpp"
#include "tls/exit_gate.hpp"
#include "tls/handshake.hpp"
#include "tls/leaky_failure.hpp"
#include "tls/numbers.hpp"
#include "tls/records.hpp"

namespace holdfast::tls {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr std::size_t kFingerprintSize = 64;
// With room to be encrypted in place, so that no copy is left behind.
constexpr std::size_t kSavedSize = 448;
// Points that are closer than this are not worth their memory.
constexpr std::uint64_t kLeastStride = std::uint64_t{4} << 10;
// Input is dropped only up to a point, so one is made this often however much comes at once.
constexpr std::uint64_t kLongStride = std::uint64_t{64} << 10;
// Records are kept while any of their data is unconsumed, so limits on data must limit them too.
// One byte in a record of its own grows less than this, with any cipher suite and no padding.
constexpr std::uint64_t kMostExpansion = 128;
constexpr std::uint64_t kSpareInput = std::uint64_t{1} << 20;
// The default limit on a handshake.
constexpr std::chrono::seconds kLongestRefusal{30};
// No socket takes this much for a program that has not begun to read.
constexpr std::uint64_t kMostUnread = std::uint64_t{16} << 20;
// A record with an alert, in any cipher suite.
constexpr std::size_t kLongestAlert = 128;

// An alert, a handshake record, or a ClientHello in the form of SSL 2, which old terminals send.
bool may_begin_tls(std::uint8_t first) { return first == 21 || first == 22 || first >= 0x80; }

// From 10 to 30 s, which drowns any difference in the time that a failure took.
std::chrono::nanoseconds random_silence() {
  constexpr std::chrono::nanoseconds kShortest = std::chrono::seconds(10);
  return kShortest + std::chrono::nanoseconds(random_id() % (2 * kShortest.count()));
}

}  // namespace

template <typename Step>
bool Channel::attempt(Step step) {
  const ExitGate gate;
  try {
    if (failure_.empty()) step();
  } catch (const std::runtime_error& error) {
    if (dynamic_cast<const LeakyFailure*>(&error) != nullptr) {
      silent_until_ = Clock::now() + random_silence();
    }
    failure_ = error.what();
    handshake_.reset();
  }
  return failure_.empty();
}

Channel::Channel(std::shared_ptr<const Config> config, const Address& peer, StreamWindow& input,
                 StreamWindow& output)
    : input_(input), output_(output), taken_(input.begin()), role_(config->role()) {
  attempt([&] { handshake_ = std::make_unique<Handshake>(std::move(config), peer); });
}

Channel::Channel(SavedChannel stored, StreamWindow& input, StreamWindow& output)
    : input_(input), output_(output), taken_(input.begin()), certificate_(stored.certificate) {
  require_known(certificate_.empty() || certificate_.size() >= kFingerprintSize);
  std::string_view saved = stored.state;
  require_known(take<std::uint8_t>(saved) == kFormat);
  role_ = take<std::uint8_t>(saved) != 0 ? Role::client : Role::server;
  if (saved.empty()) {
    failure_ = "the handshake was interrupted";
    send(stored.unsent);
    return;
  }
  require_known(stored.verdict <= Verdict::talks);
  finished_may_have_left_ = true;
  loaded_offset_ = take<std::uint64_t>(saved);
  const auto load = [&](Direction& direction, Role sender, std::uint64_t wire) {
    const ExitGate gate;
    Point& point = direction.points.emplace_back(Point{.wire = wire});
    point.clear = take<std::uint64_t>(saved);
    point.key_updates = take<std::uint32_t>(saved);
    point.state = State::load(saved, sender);
    direction.clear.drop_before(point.clear);
  };
  load(received_, peer_of(role_), input.begin());
  load(sent_, role_, output.end());
  require_known(saved.empty());
  key_updates_ = received_.points.back().key_updates;
  ending_ = sent_.closed();
  send(stored.unsent);
  receive();
  // Only now, since it has taken that input into account, whose data may precede a ticket.
  verdict_ = stored.verdict;
}

Channel::~Channel() = default;

std::optional<ClientCertificate> Channel::client_certificate() const {
  if (certificate_.empty()) return std::nullopt;
  return ClientCertificate{.subject = certificate_.substr(kFingerprintSize),
                           .fingerprint = certificate_.substr(0, kFingerprintSize)};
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
    point->state.save(saved);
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

bool Channel::may_be_refused(std::uint64_t acknowledged) const {
  if (verdict_ != Verdict::none_due) return true;
  if (acknowledged > kMostUnread) return false;
  // A server that wants no certificate has only our Finished to check, or a time-out to run into.
  if (role_ != Role::client || !established() || received_.clear.end() > 0 ||
      !received_.points.back().state.tls13) {
    return false;
  }
  const Point& last = received_.points.back();
  const bool silent = taken_ == last.wire && last.state.sequence == 0;
  return !failure_.empty() || (silent && Clock::now() < began_ + kLongestRefusal);
}

// Only a server that talks without a ticket is asked, since Mbed TLS ends a session at a KeyUpdate.
bool Channel::asks_for_proof() const {
  return wants_proof_ && (verdict_ == Verdict::talks_early || verdict_ == Verdict::talks);
}

// `from` is where the data of those records begins.
void Channel::look_for_verdict(const Decrypted& found, std::uint64_t from) {
  if (verdict_ == Verdict::none_due) return;
  const bool was_asked = asks_for_proof() && finished_may_have_left_;
  const std::uint64_t sign_at =
      std::min(found.ticket_at, was_asked ? found.key_update_at : Decrypted::kNone);
  if (verdict_ != Verdict::awaits_data && sign_at != Decrypted::kNone) {
    verdict_ = Verdict::awaits_data;
    from = sign_at;
  }
  if (received_.clear.end() == from) return;
  if (verdict_ == Verdict::awaits_data) {
    verdict_ = Verdict::none_due;
  } else if (verdict_ == Verdict::flight_unread) {
    verdict_ = finished_may_have_left_ ? Verdict::talks : Verdict::talks_early;
  }
}

// A server that answers once and hangs up can be asked nothing. Had it talked without having read
// our flight, its refusal would be an error alert (RFC 8446, section 4.4.2.4).
void Channel::note_fin() {
  if (verdict_ == Verdict::talks) verdict_ = Verdict::none_due;
}

void Channel::take_last_records(std::string_view bytes) {
  if (!established() || received_.closed()) return;
  attempt([&] {
    Point last = received_.points.back();
    const std::string records = std::string(input_.from(last.wire)).append(bytes);
    StreamWindow unused;
    tls::decrypt(last.state, records, unused);
  });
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
  // libssl would wait for a whole header, and then give a less helpful reason.
  if (taken_ == first_at_ && !rest.empty() &&
      !may_begin_tls(static_cast<std::uint8_t>(rest.front()))) {
    throw std::runtime_error("the peer does not speak TLS");
  }
  const bool complete = handshake_->advance(rest, output_);
  taken_ = input_.end() - rest.size();
  if (!complete) return;
  certificate_ = handshake_->client_certificate();
  verdict_ = handshake_->verdict();
  received_.points.push_back({.wire = taken_, .state = handshake_->receiving()});
  sent_.points.push_back({.wire = output_.end(), .state = handshake_->sending()});
  handshake_.reset();
}

void Channel::decrypt() {
  const std::size_t fresh = received_.closed() ? 0 : whole_records(input_.from(taken_));
  taken_ += fresh;
  while (fresh > 0 && decrypt_to_next_point()) {
  }
  // RFC 8446, section 6.1: whatever follows close_notify is ignored.
  if (!received_.closed()) return;
  received_.points.back().wire = input_.end();
  note_fin();
}

// True if there may be another.
bool Channel::decrypt_to_next_point() {
  auto& [points, clear] = received_;
  Point next = points.back();
  const Decrypted found = tls::decrypt(next.state, input_.from(next.wire), clear, kLongStride);
  look_for_verdict(found, next.clear);
  key_updates_ = next.key_updates += found.updates_requested;
  next.wire += found.size;
  next.clear = clear.end();
  if (points.size() > 1 && points.back().wire - points.rbegin()[1].wire < kLeastStride) {
    points.pop_back();
  }
  points.push_back(next);
  return found.size >= kLongStride && !received_.closed();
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
  const bool asks = asks_for_proof() && !std::exchange(next.has_asked, true);
  const Plaintext clear{.bytes = sent_.clear.from(next.clear),
                        .after_key_update = next.key_updates != key_updates_,
                        .asks_for_key_update = asks,
                        .before_close_notify = ending_};
  try {
    const ExitGate gate;
    encrypt(next.state, clear, output_);
  } catch (const std::exception& error) {  // No peer can cause that.
    // The state has not moved, so no record that was made from it may stay.
    output_.truncate(next.wire);
    throw ProcessFailure(error.what());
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
  finished_may_have_left_ = true;
  points.erase(points.begin(), after - 1);
  clear.drop_before(points.front().clear);
}

}  // namespace holdfast::tls
