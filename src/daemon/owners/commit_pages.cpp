#include "daemon/owners/commit_pages.hpp"

#include "daemon/sys/log.hpp"

namespace holdfast::daemon {

std::shared_ptr<const Map> CommitPages::provide(u64 owner) {
  auto page =
      std::make_shared<const Map>(Map::create(BPF_MAP_TYPE_ARRAY, "hf_page", sizeof(u32),
                                              sizeof(filter::CommitPage), 1, 0, BPF_F_MMAPABLE));
  const std::lock_guard lock(mutex_);
  std::erase_if(waiting_, [&](const auto& each) { return each.first == owner; });
  // An owner that comes and goes faster than the kernel allows must not use up the descriptors.
  if (waiting_.size() == filter::kMaxOwners) waiting_.pop_front();
  waiting_.emplace_back(owner, page);
  wake_.notify_one();
  return page;
}

void CommitPages::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (std::unique_lock lock(mutex_); !wake_.wait(lock, stop, [&] { return !waiting_.empty(); })) {
      return;
    }
    try {
      while (!stop.stop_requested() && enter_next()) {
      }
      drop_unused(stop);
    } catch (const std::exception& error) {
      log("giving an owner its commit page: {}", error.what());
    }
  }
}

bool CommitPages::enter_next() {
  std::unique_lock lock(mutex_);
  if (waiting_.empty()) return false;
  const auto [owner, page] = std::move(waiting_.front());
  waiting_.pop_front();
  lock.unlock();
  ++entered_;
  const auto tables = datapath_.setup()->tables;
  if ((*tables)["hf_callers"].find<filter::Caller>(owner)) {
    (*tables)["hf_pages"].put(owner, page->fd());
  }
  return true;
}

// Owners that have gone are found here, so it does not matter how they went, or under which daemon.
// Each search reads all pages, so it waits until a quarter as many as it last kept have been
// entered.
void CommitPages::drop_unused(const std::stop_token& stop) {
  if (entered_ < kept_ / 4) return;
  entered_ = kept_ = 0;
  const auto tables = datapath_.setup()->tables;
  const Map& pages = (*tables)["hf_pages"];
  std::vector<u64> owners;
  for (u64 owner = 0; bpf_map_get_next_key(pages.fd(), &owner, &owner) == 0;) {
    owners.push_back(owner);
  }
  for (const u64 owner : owners) {
    if (stop.stop_requested()) return;
    // The table may be replaced meanwhile, and the owner have its page again.
    if ((*datapath_.setup()->tables)["hf_callers"].find<filter::Caller>(owner)) {
      ++kept_;
    } else {
      pages.erase(owner);
    }
    enter_next();  // Owners wait for that.
  }
}

}  // namespace holdfast::daemon
