// A payment gateway: epoll threads between terminals, PostgreSQL and an upstream switch.

#include <deque>
#include <future>
#include <latch>

#include "after/session_table.hpp"
#include "after/succession.hpp"
#include "common/poller.hpp"
#include "common/program.hpp"
#include "common/relay.hpp"

namespace payments {
namespace {

using holdfast::IfTaken, holdfast::Owner, holdfast::Stream;
// A frame has 64 KiB at most, so input at the limit is waiting for the link, for however long.
constexpr holdfast::StreamLimits kLimits{.input = 256 << 10, .patience = std::chrono::years(1)};
constexpr std::size_t kResumeBatch = 128;
constexpr std::chrono::milliseconds kLookAround{100};
enum Key : Id { kTick = Poller::kTick, kListener, kConnecting, kOwner };

class Worker {
 public:
  Worker(const Options& options, Id writer, Owner& owner, std::size_t index)
      : options_(options),
        database_(options.database, options.name),
        books_(database_, writer),
        owner_(owner),
        table_(database_, options.name, index) {}

  void run(const std::stop_token& stop, std::latch& recovering) {
    recover(recovering);
    recovered_ = true;
    handle(kListener);
    log("serving");
    while (!stop.stop_requested()) turn();
  }

 private:
  void recover(std::latch& recovering) {
    const auto [snapshots, damaged] = table_.load();
    // Or a session whose first row is damaged would come back as new, with the same payment.
    for (const Id id : damaged) owner_.abandon(id);
    std::deque<Stream> streams;
    for (const auto& saved : snapshots) unresumed_.push_back(&streams.emplace_back(saved, kLimits));
    Stream::judge(owner_, unresumed_);
    std::vector<Id> links = damaged;  // Any of those may have been one.
    for (Stream*& stream : unresumed_) {
      const holdfast::Ticket ticket = stream->ticket();
      stream = &relay_.add(ticket.id(), std::move(*stream), ticket.outbound());
      if (ticket.outbound()) links.push_back(ticket.id());
    }
    for (const Posting& posting : table_.load_unanswered(links)) relay_.await(posting);
    for (const Id id : damaged) relay_.give_up_on_link(id);
    poller_.watch(owner_.event_fd(), kOwner, EPOLLIN);
    for (std::size_t waiting = 0; !unresumed_.empty();) {
      gather();
      // The sockets take as long as the database, so each works while the other does.
      std::future<void> writing = start_writing();
      confirm();
      // After a short outage, most terminals speak while this goes on.
      if (waiting == 0) waiting = put_waiting_first(owner_, unresumed_);
      const std::size_t count = std::min(kResumeBatch, unresumed_.size());
      resume(std::span(unresumed_).first(count));
      unresumed_.erase(unresumed_.begin(), unresumed_.begin() + static_cast<std::ptrdiff_t>(count));
      waiting -= std::min(waiting, count);
      finish(std::move(writing));
      table_.end_batch();
    }
    confirm();
    for (recovering.count_down(); !recovering.try_wait();) turn();  // Other threads have tickets.
    owner_.finish_recovery();
  }

  void resume(std::span<Stream* const> streams) {
    Stream::resume(owner_, streams);
    for (Stream* const stream : streams) {
      held_.erase(stream);
      watch(*stream);
    }
  }

  void turn() {
    gather();
    finish(start_writing());
    table_.end_batch();
    confirm();
  }

  void gather() {
    for (const Id key : poller_.wait(relay_.busy())) handle(key);
    stop_if_fenced();
    for (const Id id : relay_.serve()) {
      Stream& stream = relay_.stream(id);
      held_.insert(&stream);
      if (!holdfast::session_ended(stream.error())) continue;
      // A request that still waits is not forwarded, since no answer could reach its terminal.
      const std::string_view first = message::framing().find(stream.undelivered()).message;
      if (message::is_valid(first,
                            stream.ticket().outbound() ? message::kReply : message::kRequest)) {
        table_.keep_undelivered(id, stream.undelivered());
      }
      stream.abort();
      held_.erase(&stream);
      std::erase(unresumed_, &stream);
      table_.erase(id);
      relay_.remove(id);
    }
    for (const Id id : relay_.take_touched()) table_.save(relay_.stream(id));
  }

  void handle(Id key) try {
    if (key == kTick && !recovered_) return;
    if (key == kTick && !held_.empty()) resume(std::vector(held_.begin(), held_.end()));
    if (key == kTick && !relay_.has_link() && !connecting_) {
      connecting_ = owner_.connect(options_.upstream);
      poller_.watch(connecting_.get(), kConnecting);
    }
    if (key == kTick || key == kListener) {
      if (!listener_) {  // Someone else may have the port, which must not cost the stored sessions.
        listener_ = owner_.listen(options_.listen);
        poller_.watch(listener_.get(), kListener);
      }
      for (auto& each : owner_.accept(listener_.get(), SIZE_MAX)) add(std::move(each));
    } else if (key == kConnecting) {
      add(owner_.claim(std::move(connecting_)));
    } else if (key == kOwner) {
      holdfast::Events events = owner_.process_events();
      fenced_ |= events.fenced;
      for (auto& each : events.accepted) add(std::move(each));
      for (auto& each : events.connected) add(std::move(each));
    } else {
      relay_.wake(key);
    }
  } catch (const std::system_error& error) {
    log(error.what());  // The next tick tries again.
  }

  void add(holdfast::Session session) {
    const holdfast::Ticket ticket = session.ticket();
    session.set_option(IPPROTO_TCP, TCP_NODELAY, 1);  // Output is written a whole batch at a time.
    watch(relay_.add(ticket.id(), Stream(std::move(session), kLimits), ticket.outbound()));
  }

  void watch(Stream& stream) {
    stream.watch(poller_.fd(), stream.ticket().id());
    relay_.wake(stream.ticket().id());
  }

  std::future<void> start_writing() {
    if (books_.empty() && table_.empty()) return {};
    return std::async(std::launch::async, [this] { books_.commit([this] { table_.write(); }); });
  }

  // The database may be away for longer than the hold time. Meanwhile the Owner must still see to
  // its events, and new connections must be accepted.
  void finish(std::future<void> writing) {
    if (!writing.valid()) return;
    while (!fenced_ && writing.wait_for(kLookAround) == std::future_status::timeout) {
      for (const Id key : poller_.wait(true)) {
        if (key != kTick) handle(key);
      }
    }
    writing.get();
    stop_if_fenced();
  }

  void stop_if_fenced() const {
    if (fenced_) throw std::runtime_error("fenced: a successor took over");
  }

  void confirm() {
    for (Stream* const broken : table_.confirm(owner_)) {
      if (!held_.contains(broken)) relay_.wake(broken->ticket().id());
    }
  }

  const Options& options_;
  Database database_;
  Books books_;
  Relay<Stream> relay_{books_};
  Poller poller_;
  holdfast::UniqueFd listener_;
  holdfast::UniqueFd connecting_;
  Owner& owner_;
  SessionTable table_;
  bool recovered_ = false;
  bool fenced_ = false;
  std::vector<Stream*> unresumed_;
  std::unordered_set<Stream*> held_;  // Broken but not ended: resume them again.
};

void serve(const Options& options, IfTaken if_taken) {
  Database database(options.database, options.name);
  Owner owner = become_owner(database, options, if_taken);
  const std::vector<Id> writers = replace_writers(database, options, owner);
  std::deque<Worker> workers;
  for (const Id writer : writers) workers.emplace_back(options, writer, owner, workers.size());
  std::latch recovering(std::ssize(workers));
  run_threads(workers.size(),
              [&](std::size_t i, const auto& stop) { workers[i].run(stop, recovering); });
  owner.release();
}

}  // namespace
}  // namespace payments

int main(int argc, char** argv) try {
  CLI::App app("Forwards payments to an upstream switch and posts them in PostgreSQL.");
  payments::Options options;
  add_options(app, options);
  using holdfast::IfTaken;
  auto if_taken = IfTaken::refuse;
  app.add_flag_callback("--standby", [&] { if_taken = IfTaken::stand_by; }, "Wait for --name");
  const auto fence = [&] { if_taken = IfTaken::take_over; };
  app.add_flag_callback("--take-over", fence, "Fence --name")->excludes("--standby");
  bool dry = false;
  app.add_flag("--dry-run", dry, "Count the sessions that could be resumed");
  CLI11_PARSE(app, argc, argv);
  if (dry) return payments::dry_run(options);
  payments::serve(options, if_taken);
} catch (const std::exception& error) {
  payments::log(error.what());
  return EXIT_FAILURE;
}
