#include "daemon/sessions/notice_reader.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include "base/check.hpp"
#include "control/channel.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

using namespace std::chrono_literals;

constexpr int kLongestWaitMs = protocol::kMeterLifeMs / 8;
constexpr auto kRest = 4ms;  // Lets notices gather, so that the filter seldom has to wake us.

int collect_notice(void* notices, void* data, std::size_t size) {
  if (const auto notice =
          control::read_first<filter::Notice>({static_cast<const std::byte*>(data), size})) {
    static_cast<std::vector<filter::Notice>*>(notices)->push_back(*notice);
  }
  return 0;
}

}  // namespace

NoticeReader::NoticeReader(Datapath& datapath, Nudges& nudges)
    : datapath_(datapath),
      nudges_(nudges),
      event_(check(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "creating an eventfd")),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

NoticeReader::~NoticeReader() {
  thread_.request_stop();
  wake();
}

std::vector<filter::Notice> NoticeReader::take_notices() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(for_sweeper_, {});
}

void NoticeReader::pass_on(Pacer::Survey survey) {
  const std::scoped_lock lock(mutex_);
  survey_ = std::move(survey);
  wake();
}

void NoticeReader::wake() { eventfd_write(event_.get(), 1); }

NoticeReader::Pacing NoticeReader::pacing() const {
  const std::scoped_lock lock(mutex_);
  return pacing_;
}

void NoticeReader::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "hf-notices");
  while (!stop.stop_requested()) {
    try {
      round();
      alive_at_ = now();
      wait();
    } catch (const std::exception& error) {
      log("reading the filter's notices: {}", error.what());
      std::this_thread::sleep_for(1s);
    }
  }
}

void NoticeReader::follow_tables() {
  const auto setup = datapath_.setup();
  if (!ring_ || setup->tables != setup_->tables) {
    void* const place = mmap(nullptr, sizeof *meter_, PROT_READ | PROT_WRITE, MAP_SHARED,
                             (*setup->tables)["hf_meter"].fd(), 0);
    check(place == MAP_FAILED ? -1 : 0, "mapping the meter");
    meter_ = {static_cast<protocol::Meter*>(place),
              [](protocol::Meter* old) { munmap(old, sizeof *old); }};
    if (ring_) ring_buffer__consume(ring_.get());
    ring_.reset(
        ring_buffer__new((*setup->tables)["hf_notices"].fd(), collect_notice, &notices_, nullptr));
    check(ring_ ? 0 : -1, "mapping them");
  }
  setup_ = setup;
}

void NoticeReader::round() {
  follow_tables();
  ring_buffer__consume(ring_.get());
  const Millis time = now();
  std::erase_if(notices_, [&](const filter::Notice& notice) {
    const bool queued = notice.kind == filter::NoticeKind::queued;
    const bool answered = notice.kind == filter::NoticeKind::answered;
    if (queued)
      pacer_.add({notice.flow, notice.id, notice.service}, notice.rank, notice.weight, time,
                 notice.backed_off);
    if (answered) pacer_.answered(notice.id, notice.round_trip);
    return queued || answered;
  });
  std::optional<Pacer::Survey> survey;
  {
    const std::scoped_lock lock(mutex_);
    if (for_sweeper_.empty() && !notices_.empty()) nudges_.wake();
    std::ranges::copy(std::exchange(notices_, {}), std::back_inserter(for_sweeper_));
    survey.swap(survey_);
  }
  pacer_.set_ticks_waiting(are_ticks_waiting_);
  const bool turns_on = survey && pacer_.take(*survey, time);
  constexpr auto kPackets = static_cast<std::size_t>(filter::Counter::segments_passed);
  pacer_.watch_traffic([&] { return setup_->tables->counters().at(kPackets); }, time);
  pacer_.run(*meter_, time);
  if (turns_on) {
    log("{} sessions have input waiting, so their recovery will be paced",
        survey->total(&Pacer::Survey::Service::waiting));
  }
  const std::scoped_lock lock(mutex_);
  pacing_ = {pacer_.is_pressed(), pacer_.is_expectant(), pacer_.timer_lag()};
}

void NoticeReader::wait() {
  if (pacer_.is_behind(*meter_, now())) return;
  if (pacer_.is_busy()) return std::this_thread::sleep_for(1ms);
  std::this_thread::sleep_for(kRest);
  std::array sources{pollfd{ring_buffer__epoll_fd(ring_.get()), POLLIN, 0},
                     pollfd{event_.get(), POLLIN, 0}};
  poll(sources.data(), sources.size(), kLongestWaitMs);
  eventfd_t ignored = 0;
  eventfd_read(event_.get(), &ignored);
}

}  // namespace holdfast::daemon
