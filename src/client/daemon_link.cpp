#include "client/daemon_link.hpp"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "base/check.hpp"
#include "base/random.hpp"
#include "client/failure.hpp"
#include "client/tcp_socket.hpp"
#include "control/call_socket.hpp"
#include "control/convert.hpp"

namespace holdfast::client {
namespace {

using control::Kind;
using namespace std::chrono_literals;

constexpr auto kReleasePatience = 1s;
constexpr auto kDialInterval = 20ms;
constexpr auto kDialIntervalAfterRefusal = 500ms;
// Another thread may take the reply that this one is polling for.
constexpr int kPollSliceMs = 2;

UniqueFd opened(int fd) {
  if (fd < 0) throw_if(error_of_errno(errno), "open an owner");
  return UniqueFd(fd);
}

void watch(int poller, int fd) {
  epoll_event event{.events = EPOLLIN};
  check(epoll_ctl(poller, EPOLL_CTL_ADD, fd, &event), "watch a descriptor");
}

std::shared_ptr<Reply> failed(std::error_code error, bool lost) {
  auto reply = std::make_shared<Reply>();
  reply->error = error;
  reply->lost = lost;
  reply->done = true;
  return reply;
}

void read_outcome(const control::Message& message, Reply& reply) {
  if (message.value == 0) return;
  reply.error = static_cast<Errc>(message.value);
  reply.text = message.text();
}

}  // namespace

bool DaemonLink::pump_until(Clock::time_point deadline, const std::function<bool()>& done) {
  for (;;) {
    pollfd readable{.events = POLLIN};
    {
      const std::scoped_lock lock(mutex_);
      if (!done()) pump_locked();
      if (done()) return true;
      readable.fd = connection_.get();
    }
    if (Clock::now() >= deadline) return false;
    poll(&readable, 1, kPollSliceMs);
  }
}

DaemonLink::DaemonLink(const OwnerOptions& options, int call_socket)
    : path_(options.socket_path.empty() ? control::default_socket_path() : options.socket_path),
      call_socket_(call_socket),
      observer_(options.observer),
      poller_(opened(epoll_create1(EPOLL_CLOEXEC))),
      timer_(opened(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC))),
      hello_{.store_id = observer_ ? random_id() : options.store_id,
             .port = options.port,
             .if_taken =
                 options.passive ? control::kPassive : static_cast<std::uint8_t>(options.if_taken),
             .wants_place = 1,
             .wants_health_page = static_cast<std::uint8_t>(observer_ ? 0 : 1),
             .is_observer = static_cast<std::uint8_t>(observer_ ? 1 : 0)} {
  if (options.service.size() >= sizeof hello_.service) {
    throw std::system_error(Errc::unknown_service, "the service's name is too long");
  }
  options.service.copy(hello_.service, options.service.size());
  if (options.service.empty() && options.address)
    hello_.set_address(control::ip_of(*options.address));
  watch(poller_.get(), timer_.get());
  watch(poller_.get(), call_socket_);
  send_heartbeat_if_due();
  dial();
  if (!pump_until(Clock::now() + kPatience, [&] { return service_ || refusal_.error; })) {
    throw std::system_error(Errc::no_daemon, fmt::format("no reply on {}", path_));
  }
  if (!service_) throw std::system_error(refusal_.error, refusal_.text);
}

std::shared_ptr<const ServiceInfo> DaemonLink::service() const {
  const std::scoped_lock lock(mutex_);
  return service_;
}

std::shared_ptr<const control::RecordMap> DaemonLink::records() {
  const std::scoped_lock lock(mutex_);
  if (records_->outgrown()) {
    records_ = std::make_shared<control::RecordMap>(service_->record_file.get());
  }
  return records_;
}

void DaemonLink::dial() {
  next_dial_ = Clock::now() + kDialInterval;
  if (service_) {
    const bool active = role_ == Role::active;
    hello_.rejoin_table_id = active ? service_->welcome.table_id : 0;
    if (active || hello_.if_taken != control::kPassive) {
      hello_.if_taken = active ? control::kRefuseIfTaken : control::kStandByIfTaken;
    }
  }
  connection_ = control::connect_to_daemon(path_);
  watch(poller_.get(), connection_.get());
  if (control::send(connection_.get(), Kind::hello, 0, control::bytes_of(hello_),
                    std::span(&call_socket_, 1))) {
    hang_up();
  }
}

void DaemonLink::hang_up() {
  // Closing would do neither of these while a forked child has the descriptor.
  epoll_ctl(poller_.get(), EPOLL_CTL_DEL, connection_.get(), nullptr);
  shutdown(connection_.get(), SHUT_RDWR);
  connection_.reset();
  if (!is_waiting()) waiting_since_ = Clock::now();
  joined_ = 0;
  for (const auto& reply : std::exchange(awaited_, {})) {
    reply->lost = true;
    reply->error = Errc::no_daemon;
    finish(*reply);
  }
}

void DaemonLink::pump() {
  const std::scoped_lock lock(mutex_);
  pump_locked();
}

// While the daemon is away, the filter goes on holding sessions only if someone waits for them.
void DaemonLink::send_heartbeat_if_due() {
  const auto now = Clock::now();
  if (observer_ || role_ >= Role::fenced || now < next_heartbeat_) return;
  next_heartbeat_ = now + std::chrono::milliseconds(protocol::kHeartbeatGapMs);
  control::send_heartbeat(call_socket_);
}

void DaemonLink::pump_locked() {
  if (is_waiting()) send_heartbeat_if_due();
  while (connection_) {
    control::Message message;
    const std::error_code error = control::receive(connection_.get(), message);
    if (error == std::errc::operation_would_block) return;
    // The kernel reports this ahead of what is still queued, which may be a `fenced`.
    if (error == std::errc::connection_reset && unread_bytes(connection_.get()) > 0) continue;
    if (error == Errc::version_mismatch) {
      refusal_.error = error;
      refusal_.text = "open an owner";
    }
    if (error) {
      hang_up();
    } else {
      overdue_ = false;
      waiting_since_ = Clock::now();
      handle(message);
      ++messages_;
    }
  }
  if (role_ >= Role::fenced || (!service_ && refusal_.error)) return;
  try {
    if (Clock::now() >= next_dial_) dial();
  } catch (const std::system_error&) {
    hang_up();  // No daemon yet. Sessions carry on without one.
  }
  if (!connection_) wake_after_locked(next_dial_ - Clock::now());
}

void DaemonLink::handle(control::Message& message) {
  if (message.kind == Kind::reply && joined_ == 0) {
    handle_welcome(message);
  } else if (message.kind == Kind::reply && !awaited_.empty()) {
    read_outcome(message, *awaited_.front());
    if (awaited_.front()->activates && message.value == 0) become(Role::active);
    finish(*awaited_.front());
    awaited_.pop_front();
  } else if (message.kind == Kind::activated) {
    become(Role::active);
  } else if (message.kind == Kind::fenced) {
    become(Role::fenced);
  } else if (message.kind == Kind::orphans || message.kind == Kind::held) {
    const auto refs = control::read_array<control::Ref>(message.body);
    if (refs && message.kind == Kind::held) held_ = *refs;
    if (refs && message.kind == Kind::orphans)
      offers_.insert(offers_.end(), refs->begin(), refs->end());
    wake_after_locked(0ns);
  }
}

std::error_code DaemonLink::take_welcome(control::Message& message) {
  std::optional<ServiceInfo> service = ServiceInfo::read(message.body);
  if (message.descriptors_lost) return Errc::too_few_files;
  if (message.value != 0 || !service || message.descriptors.empty()) return Errc::version_mismatch;
  UniqueFd file = std::move(message.descriptors.back());
  const UniqueFd& page = message.descriptors.front();
  try {
    if (page) service->page = std::make_unique<CommitPage>(page.get());
    health_->move_to(message.descriptors.size() > 2 ? message.descriptors[1].get() : -1);
    const auto header = control::RecordHeader::of(file.get());
    if (!records_ || !header || header->id != records_->id()) {
      records_ = std::make_shared<control::RecordMap>(file.get());
    }
  } catch (const std::system_error& failure) {
    return failure.code();
  }
  service->record_file = std::move(file);
  service_ = std::make_shared<ServiceInfo>(std::move(*service));
  return {};
}

void DaemonLink::handle_welcome(control::Message& message) {
  const bool first = !service_;
  if (const std::error_code error = take_welcome(message)) {
    refusal_.error = error;
    refusal_.text = "open an owner";
    read_outcome(message, refusal_);
    if (!first && (refusal_.error == Errc::fenced || refusal_.error == Errc::store_taken)) {
      become(Role::fenced);
    }
    next_dial_ = Clock::now() + kDialIntervalAfterRefusal;
    hang_up();
    return;
  }
  joined_ = ++welcomes_;
  const bool active = service_->welcome.active != 0;
  if (first) {
    if (active && !observer_) role_ = Role::active;
    return;
  }
  if (active) become(Role::active);
  if (recovered_) recovered_ = post_locked({.kind = Kind::recovered}, false);
  told_to_hold_.reset();
  tell_of_hold();
  std::vector<int> sockets;
  for (const auto& [cookie, fd] : listener_fds_) {
    if (has_cookie(fd, cookie) && sockets.size() < control::kMaxDescriptors) sockets.push_back(fd);
  }
  if (!listeners_.empty()) post_listener(sockets);
  wake_after_locked(0ns);  // The sessions may have to be adopted.
}

std::shared_ptr<Reply> DaemonLink::post_listener(std::span<const int> sockets) {
  return post_locked(
      {.kind = Kind::listens, .body = std::as_bytes(std::span(listeners_)), .descriptors = sockets},
      false);
}

void DaemonLink::become(Role role) {
  if (role <= role_ || observer_) return;
  role_ = role;
  notices_.activated = role == Role::active;
  notices_.fenced = role == Role::fenced;
  wake_after_locked(0ns);
}

void DaemonLink::finish(Reply& reply) {
  if (reply.wakes) wake_after_locked(0ns);
  reply.done = true;
}

Notices DaemonLink::take_notices() {
  const auto waited_with = role_ == Role::standby ? records() : nullptr;
  const std::scoped_lock lock(mutex_);
  if (waited_with && std::exchange(prepared_, waited_with).lock() != waited_with) {
    waited_with->map_pages();
  }
  pump_locked();
  const itimerspec never{};
  timerfd_settime(timer_.get(), 0, &never, nullptr);
  wake_at_ = Clock::time_point::max();
  if (!connection_ && role_ < Role::fenced) wake_after_locked(next_dial_ - Clock::now());
  return std::exchange(notices_, {});
}

std::vector<control::Ref> DaemonLink::take_offers() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(offers_, {});
}

std::vector<control::Ref> DaemonLink::take_held() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(held_, {});
}

Clock::duration DaemonLink::silence() {
  const std::scoped_lock lock(mutex_);
  pump_locked();
  return is_waiting() ? Clock::now() - waiting_since_ : Clock::duration::zero();
}

void DaemonLink::wake_after(std::chrono::nanoseconds delay) {
  const std::scoped_lock lock(mutex_);
  wake_after_locked(delay);
}

void DaemonLink::wake_after_locked(std::chrono::nanoseconds delay) {
  delay = std::max(delay, 1ns);  // Zero would stop the timer.
  const auto at = Clock::now() + delay;
  if (at >= wake_at_) return;
  wake_at_ = at;
  const itimerspec once{.it_value = {.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()}};
  timerfd_settime(timer_.get(), 0, &once, nullptr);
}

std::shared_ptr<Reply> DaemonLink::post(const Request& request, bool wakes) {
  const std::scoped_lock lock(mutex_);
  return post_locked(request, wakes);
}

std::shared_ptr<Reply> DaemonLink::post_locked(const Request& request, bool wakes) {
  if (role_ >= Role::fenced) return failed(Errc::fenced, false);
  if (joined_ == 0 || control::send(connection_.get(), request.kind, request.value, request.body,
                                    request.descriptors)) {
    return failed(Errc::no_daemon, true);
  }
  if (awaited_.empty()) {
    waiting_since_ = Clock::now();
    next_heartbeat_ = waiting_since_ + std::chrono::milliseconds(protocol::kHeartbeatGapMs);
  }
  awaited_.push_back(std::make_shared<Reply>());
  awaited_.back()->wakes = wakes;
  awaited_.back()->activates = request.kind == Kind::take_over;
  return awaited_.back();
}

bool DaemonLink::wait(Clock::duration patience, const std::function<bool()>& done) {
  if (pump_until(Clock::now() + (overdue_ ? 0s : patience), done)) return true;
  overdue_ = true;
  return false;
}

std::shared_ptr<Reply> DaemonLink::declare_listener(int socket, const Address& address) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t cookie = socket < 0 ? 0 : control::cookie_of(socket);
  std::erase_if(listener_fds_,
                [](const auto& each) { return !has_cookie(each.second, each.first); });
  if (socket >= 0) listener_fds_[cookie] = socket;
  std::erase_if(listeners_, [&](const control::Ref& each) {
    return each.id == 0 && control::local_of(each.flow) == address;
  });
  if (listeners_.size() == control::kMaxRefs) listeners_.erase(listeners_.begin());
  listeners_.push_back({.flow = control::flow_of(address, {}), .id = cookie});
  return post_listener({});
}

void DaemonLink::declare_recovered() {
  const std::scoped_lock lock(mutex_);
  recovered_ = post_locked({.kind = Kind::recovered}, false);
  tell_of_hold();
}

void DaemonLink::keep_held(bool asked) {
  const std::scoped_lock lock(mutex_);
  asked_to_hold_ = asked;
  is_admitted_ = is_admitted_ || asked;
  tell_of_hold();
}

void DaemonLink::note_admitted_session() {
  const std::scoped_lock lock(mutex_);
  is_admitted_ = true;
  tell_of_hold();
}

// A daemon older than 0.5.0 refuses this, which changes nothing.
void DaemonLink::tell_of_hold() {
  const bool holds = asked_to_hold_ || !recovered_;
  if ((holds && !is_admitted_) || std::exchange(told_to_hold_, holds) == holds) return;
  post_locked({.kind = Kind::keep_held, .value = holds ? 1U : 0U}, false);
}

std::shared_ptr<const Reply> DaemonLink::recovered_reply() const {
  const std::scoped_lock lock(mutex_);
  return recovered_;
}

void DaemonLink::take_over(control::Force force) {
  if (observer_) throw std::system_error(Errc::standing_by, "an observer cannot take over");
  if (role_ == Role::active) return;
  const Request request{.kind = Kind::take_over, .value = static_cast<std::uint32_t>(force)};
  auto reply = post(request);
  // If this daemon goes, the next one is asked.
  const auto answered = [&] {
    if (reply->done && reply->lost) reply = post_locked(request, false);
    return reply->done && !reply->lost;
  };
  const bool absent = reply->done && reply->lost && force == control::Force::if_free;
  if (!pump_until(Clock::now() + (absent ? kDialInterval : kPatience), answered))
    throw_if(Errc::no_daemon, "take over");
  throw_if(reply->error, reply->text.empty() ? "take over" : reply->text.c_str());
  const std::scoped_lock lock(mutex_);
  notices_.activated = false;  // The caller knows.
}

void DaemonLink::release() {
  // Waiting lets the caller open the same store again straight away.
  const auto reply = post({.kind = Kind::release});
  role_ = Role::released;
  pump_until(Clock::now() + kReleasePatience, [&] { return reply->done.load(); });
  const std::scoped_lock lock(mutex_);
  hang_up();
}

}  // namespace holdfast::client
