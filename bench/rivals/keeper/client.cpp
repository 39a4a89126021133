// The part of the client library's interface that the server layer uses, on kept sockets. The
// kernel acknowledges input on arrival, so what a crash took between read and sync is lost. Such a
// session is reset: the kernel's counters show the gap.

#include <sys/socket.h>

#include <unordered_set>

#include "base/check.hpp"
#include "base/descriptors.hpp"
#include "client/tcp_socket.hpp"
#include "client/ticket_contents.hpp"
#include "control/call_socket.hpp"
#include "control/convert.hpp"
#include "control/version_rule.hpp"
#include "holdfast/owner.hpp"
#include "holdfast/store_marks.hpp"
#include "holdfast/waiting_input.hpp"
#include "keeper/sockets.hpp"

namespace holdfast {

namespace keeper = rival::keeper;

class Owner::Impl {
 public:
  // Takes what the keeper has sent. Returns true when the last of it has just come.
  bool collect(bool wait) {
    for (control::Message message; !active; message = {}) {
      if (wait ? !rival::hear(channel.get(), message)
               : static_cast<bool>(control::receive(channel.get(), message))) {
        return false;
      }
      keeper::take_sockets(message, kept);
      if (message.kind == keeper::kYourTurn) return active = true;
    }
    return false;
  }

  void forget(std::uint64_t id) const {
    rival::say(channel.get(), keeper::kForget, control::bytes_of(control::Ref{.id = id}));
  }

  UniqueFd channel = control::connect_to_daemon(control::default_socket_path());
  keeper::Sockets kept;
  std::unordered_set<std::uint64_t> judged;  // Since the last finish_recovery().
  bool active = false;
};

// It counts versions for the store, and has nowhere to record them.
class VersionRecord::Impl {
 public:
  std::uint64_t last_version = std::uint64_t{1} << control::kCountBits;
};

std::uint64_t VersionRecord::next_version() { return ++impl_->last_version; }
std::error_code VersionRecord::confirm(const Position& /*position*/) noexcept { return {}; }
std::error_code VersionRecord::confirm(const Position& /*position*/,
                                       const Position& /*clear_before*/,
                                       const Position& /*clear_after*/) noexcept {
  return {};
}
bool VersionRecord::may_await_answer(std::chrono::steady_clock::time_point /*now*/) const {
  return false;
}
void VersionRecord::promise_versions() noexcept {}
bool VersionRecord::cover_output(const Position& /*stored*/) const { return false; }
void VersionRecord::keep_seq_bands(std::uint16_t /*bands*/) const {}

class Session::Impl {
 public:
  std::shared_ptr<Owner::Impl> owner;
  Ticket ticket;
  UniqueFd socket;
  std::uint64_t output_start = 0;
  std::uint64_t written = 0;
  bool paused = false;
  bool output_ended = false;
};

namespace {

Session session_of(Session::Impl parts) {
  return Session(std::make_unique<Session::Impl>(std::move(parts)));
}

[[noreturn]] void unsupported() { throw std::logic_error("the keeper rival does not do this"); }

}  // namespace

Owner::Owner(const OwnerOptions& options) : impl_(std::make_shared<Impl>()) {
  const int channel = impl_->channel.get();
  grow_descriptor_table();
  rival::say(channel, control::Kind::hello,
             control::bytes_of(control::Hello{.store_id = options.store_id}));
  if (options.if_taken != IfTaken::stand_by) impl_->collect(true);
}

Owner::Owner(Owner&&) noexcept = default;
Owner& Owner::operator=(Owner&&) noexcept = default;
Owner::~Owner() {
  if (impl_) release();
}

bool Owner::active() const { return impl_->active; }
void Owner::release() noexcept { shutdown(impl_->channel.get(), SHUT_WR); }
int Owner::event_fd() const { return impl_->channel.get(); }
control::CallSocket* Owner::calls() const { return nullptr; }
Events Owner::process_events(std::size_t /*room*/) { return process_events(); }
Events Owner::process_events() { return {.activated = impl_->collect(false)}; }
void Owner::commit(std::span<Commit> /*commits*/) {}
void Owner::abandon(const Ticket& ticket) { impl_->forget(ticket.id()); }
void Owner::take_over() { unsupported(); }
void Owner::take_if_free() { impl_->collect(true); }
UniqueFd Owner::connect(const Address& /*upstream*/, const std::optional<Address>& /*source*/) {
  unsupported();
}
Session Owner::claim(UniqueFd /*socket*/) { unsupported(); }
std::vector<std::error_code> Owner::dry_run(std::span<const ResumeRequest> /*requests*/) {
  unsupported();
}

UniqueFd Owner::listen(const Address& address) {
  if (auto kept = impl_->kept.extract(keeper::kListenerId)) return std::move(kept.mapped());
  UniqueFd listener;
  if (client::open_tcp_socket(address.family(), false, listener) ||
      client::bind_to(listener.get(), address) != 0 || ::listen(listener.get(), 0xffff) != 0) {
    check(-1, "listen on {}", address.to_string());
  }
  keeper::Parcel parcel(impl_->channel.get());
  parcel.add(keeper::kListenerId, listener.get());
  parcel.flush();
  return listener;
}

std::vector<Session> Owner::accept(int listener, std::size_t limit) {
  std::vector<Session> sessions;
  keeper::Parcel parcel(impl_->channel.get());
  while (sessions.size() < limit) {
    sockaddr_storage peer{};
    socklen_t length = sizeof peer;
    UniqueFd socket(accept4(listener, reinterpret_cast<sockaddr*>(&peer), &length, SOCK_NONBLOCK));
    if (!socket) break;
    const Ticket ticket = client::encode(
        {.flow = control::flow_of(Address::local_of(socket.get()), Address::from(peer)),
         .facts = {.id = control::cookie_of(socket.get())},
         .is_protected = true});
    parcel.add(ticket.id(), socket.get());
    sessions.push_back(session_of({impl_, ticket, std::move(socket)}));
  }
  parcel.flush();
  return sessions;
}

std::vector<bool> Owner::waiting(std::span<const ResumeRequest> /*requests*/) { unsupported(); }

std::vector<std::size_t> Owner::waiting_order(std::span<const ResumeRequest> /*requests*/) {
  return {};  // Asking a socket costs about as much as resuming it.
}

std::vector<Judged> Owner::judge(std::span<const ResumeRequest> requests) {
  for (const ResumeRequest& request : requests) impl_->judged.insert(request.ticket.id());
  std::vector<Judged> verdicts(requests.size());
  for (Judged& each : verdicts)
    each.record = VersionRecord(std::make_shared<VersionRecord::Impl>());
  return verdicts;
}

std::vector<Resumed> Owner::resume(std::span<const ResumeRequest> requests) {
  std::vector<Resumed> results;
  for (const auto& [ticket, position, paused, record] : requests) {
    Resumed& result = results.emplace_back(Resumed{.error = Errc::gone});
    auto kept = impl_->kept.extract(ticket.id());
    if (!kept) continue;
    const int fd = kept.mapped().get();
    // The socket is live, so read its counters again if they move meanwhile.
    client::TcpCounts counts{};
    std::uint64_t read = 0;
    std::uint64_t written = 0;
    for (client::TcpCounts before{.acked = ~0ULL};
         before.acked != counts.acked || before.received != counts.received;) {
      before = client::tcp_counts(fd).value_or(client::TcpCounts{});
      read = before.received - client::unread_bytes(fd) - (before.fin_received ? 1 : 0);
      written = before.acked + client::unacknowledged_bytes(fd);
      counts = client::tcp_counts(fd).value_or(client::TcpCounts{});
    }
    const std::uint64_t start = std::min(written, position.output_end);
    Session session = session_of({impl_, ticket, std::move(kept.mapped()), start, start, paused});
    if (read == position.input || (position.input_ended && counts.closed)) {
      result = {.session = std::move(session)};
    } else {
      session.abort();
      result.error = Errc::input_behind;
    }
  }
  return results;
}

std::uint64_t Owner::store_mark() const { return 0; }
std::optional<WaitingInput::Status> WaitingInput::look(const Name& /*session*/) const {
  return Status{};
}
void WaitingInput::look(std::span<const Name> sessions,
                        std::vector<std::optional<Status>>& answers) const {
  answers.assign(sessions.size(), Status{});
}
std::optional<WaitingInput::Status> WaitingInput::ask(const Name& session) const {
  return look(session);
}
void WaitingInput::ask(std::span<const Name> sessions,
                       std::vector<std::optional<Status>>& answers) const {
  look(sessions, answers);
}
std::optional<std::vector<WaitingInput::Status>> WaitingInput::survey(
    const Address& /*peer*/) const {
  return std::vector<Status>();
}
std::span<const Address> WaitingInput::balancers() const { return {}; }
void WaitingInput::declare(std::span<const std::pair<Name, Debt>> /*debts*/) const {}
void WaitingInput::note_overtaking(Time /*opened_at*/) const {}
WaitingInput::Time WaitingInput::overtaken_before() const { return Time::min(); }
void WaitingInput::note_hold_up(Time /*ended*/) const {}
WaitingInput::Time WaitingInput::doubt_until() const { return Time::max(); }

std::uint64_t StoreMarks::get(Mark /*kind*/) const {
  return observed_ == 0 ? owner_.store_mark() : 0;
}
void StoreMarks::set(Mark /*kind*/, std::uint64_t /*value*/) const {}
bool StoreMarks::swap(Mark /*kind*/, std::uint64_t /*from*/, std::uint64_t /*to*/) const {
  return false;
}
bool StoreMarks::is_fenced() const { return false; }
std::vector<bool> StoreMarks::put_off(std::span<const ResumeRequest> requests) const {
  return std::vector(requests.size(), false);
}
std::vector<Judged> StoreMarks::judge_late(std::span<const ResumeRequest> requests) const {
  return owner_.judge(requests);
}
void StoreMarks::erase() const {}
bool StoreMarks::is_served() const { return false; }
std::vector<std::uint64_t> StoreMarks::stores() const { return {}; }
std::uint64_t StoreMarks::file_id() const { return 0; }
std::chrono::seconds StoreMarks::hold_time() const { return {}; }
std::vector<Address> StoreMarks::places() const { return {}; }
bool StoreMarks::issued(const Ticket& /*ticket*/) const { return false; }
std::size_t StoreMarks::reset_missing(
    const std::function<bool(std::uint64_t)>& /*is_stored*/) const {
  return 0;
}

void Owner::publish(const Health& /*health*/) {}
double Owner::drain_rate() const { return 0; }
void Owner::keep_held(bool /*keep*/) {}  // The keeper has no hold time.

// The server calls it once it has judged every stored session, and again once it has resumed them.
void Owner::finish_recovery() {
  const auto judged = std::exchange(impl_->judged, {});
  std::erase_if(impl_->kept, [&](const auto& entry) {
    if (entry.first == keeper::kListenerId || judged.contains(entry.first)) return false;
    client::disconnect(entry.second.get());
    impl_->forget(entry.first);
    return true;
  });
  if (impl_->kept.size() == impl_->kept.count(keeper::kListenerId)) {
    rival::say(impl_->channel.get(), keeper::kResumed);
  }
}

Session::Session(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Session::Session(Session&&) noexcept = default;
Session& Session::operator=(Session&&) noexcept = default;
Session::~Session() = default;

int Session::fd() const { return impl_->socket.get(); }
int Session::fd_for_polling() const { return fd(); }
const Ticket& Session::ticket() const { return impl_->ticket; }
VersionRecord Session::record() const {
  return VersionRecord(std::make_shared<VersionRecord::Impl>());
}
std::uint64_t Session::output_start() const { return impl_->output_start; }
std::span<const std::byte> Session::carried_input() const { return {}; }
void Session::drop_carried_input() {}
void Session::commit(std::uint64_t /*offset*/, CommitOptions /*options*/) {}
bool Session::commit_with_reply(std::uint64_t /*offset*/, const std::function<void()>& /*write*/) {
  return false;
}
std::error_code Session::end_reason() const { return Errc::reset_by_peer; }

ssize_t Session::read(std::span<std::byte> buffer) {
  if (impl_->paused) return -EAGAIN;
  const ssize_t count = recv(fd(), buffer.data(), buffer.size(), 0);
  return count < 0 ? -errno : count;
}

ssize_t Session::write(std::span<const std::byte> bytes) {
  const ssize_t count = send(fd(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (count < 0) return -errno;
  impl_->written += static_cast<std::uint64_t>(count);
  return count;
}

Acknowledged Session::acknowledged() {
  const std::uint64_t acked = client::tcp_counts(fd()).value_or(client::TcpCounts{}).acked;
  return {std::min(acked, impl_->written), impl_->output_ended && acked > impl_->written};
}

void Session::take_header(const ProxyHeader& header) {
  impl_->ticket = client::with_header(impl_->ticket, header);
}

void Session::pause_input(bool paused) {
  if (std::exchange(impl_->paused, paused) && !paused) client::signal_input(fd());
}

void Session::end_output() {
  shutdown(fd(), SHUT_WR);
  impl_->output_ended = true;
}

void Session::close() {
  if (impl_->socket) impl_->owner->forget(ticket().id());
  impl_->socket.reset();
}

void Session::abort(ResetCause /*cause*/) noexcept {
  if (impl_->socket) client::disconnect(fd());
  close();
}

}  // namespace holdfast
