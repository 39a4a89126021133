#include "host/sleepers.hpp"

#include <algorithm>
#include <system_error>
#include <utility>

#include "holdfast/store_marks.hpp"
#include "host/exchange.hpp"
#include "host/stored_session.hpp"

namespace holdfast::host {
namespace {

// So few are judged in less time than the store takes to open.
constexpr std::size_t kFew = 256;
// Their requests stay in the processor's cache.
constexpr std::size_t kAtATime = 128;

}  // namespace

Sleepers::~Sleepers() { note_woken(count_); }

bool Sleepers::add(const store::SavedSession& session, ports::Waker& waker) {
  const std::uint32_t busy =
      store::kInputEnded | store::kOutputEnded | store::kWentAhead | store::kCameLate;
  if (session.has(busy) || session.origin.upstream_place != 0) return false;
  // An installation that cannot continue TLS must fail before it serves.
  if (!has_seen_tls_ && session.extras.contains(store::kTlsSection)) {
    has_seen_tls_ = true;
    return false;
  }
  waker_ = &waker;
  unsorted_.push_back(&session);
  ++count_;
  ++Capacity::sessions;
  return true;
}

std::vector<const store::SavedSession*> Sleepers::sort_out(const Exchange& exchange) {
  std::vector<const store::SavedSession*> all = std::exchange(unsorted_, {});
  // A gateway has looked up the links that dialled in.
  if (all.size() > count_)
    std::erase_if(all, [&](const auto* each) { return exchange.find(each->id); });
  std::vector<const store::SavedSession*> asleep;
  std::vector<std::uint64_t> restless;
  std::vector<const store::SavedSession*> some;
  std::vector<ResumeRequest> requests;
  for (auto rest = std::span(all); !rest.empty(); requests.clear()) {
    some.clear();
    for (; !rest.empty() && some.size() < kAtATime; rest = rest.subspan(1)) {
      try {
        requests.push_back(resume_request(*rest.front()));
        some.push_back(rest.front());
      } catch (const std::system_error&) {  // Its loading reports the ticket, and forgets it.
        restless.push_back(rest.front()->id);
      }
    }
    const std::vector<bool> at_rest = all.size() > kFew
                                          ? StoreMarks(exchange.owner).put_off(requests)
                                          : std::vector(some.size(), false);
    for (std::size_t i = 0; i < some.size(); ++i) {
      at_rest[i] ? asleep.push_back(some[i]) : restless.push_back(some[i]->id);
    }
  }
  if (restless.empty()) return asleep;
  waker_->load(restless);
  note_woken(restless.size());
  return asleep;
}

void Sleepers::note_woken(std::size_t count) {
  count_ -= count;
  Capacity::sessions -= count;
}

}  // namespace holdfast::host
