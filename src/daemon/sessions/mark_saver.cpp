#include "daemon/sessions/mark_saver.hpp"

#include <condition_variable>

#include "control/copy_marks.hpp"

namespace holdfast::daemon {
namespace {

constexpr std::chrono::milliseconds kGap{500};

}  // namespace

MarkSaver::MarkSaver(Datapath& datapath)
    : datapath_(datapath), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void MarkSaver::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "hf-marks");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any pause;
  for (bool is_last = false; !is_last;) {
    is_last = pause.wait_for(lock, stop, kGap, [&] { return stop.stop_requested(); });
    const auto setup = datapath_.setup();
    for (const auto& [index, service] : setup->services) {
      auto file = datapath_.records().of(service.name);
      if (!file) continue;
      services_[service.name].file = std::move(file);
      services_[service.name].config = service;
      services_[service.name].debtors = datapath_.records().debtors(service.name);
    }
    for (auto& [name, service] : services_) {
      try {
        save(setup->config, name, service, !is_last);
        if (setup->index_of(name) == 0) SavedMarks::remove_if_empty(setup->config, name);
      } catch (const std::exception&) {
        continue;  // The disk may be full. The next round tries again.
      }
    }
    std::erase_if(services_, [&](const auto& each) { return setup->index_of(each.first) == 0; });
  }
}

// A mark that is behind misses a restore, but never condemns the true store.
void MarkSaver::save(const Config& config, const std::string& name, Service& service, bool sync) {
  const RecordFile& file = *service.file;
  SavedMarks present = SavedMarks::of(service.config, file.marks());
  present.debtors = service.debtors;
  const auto header = control::RecordHeader::of(file.fd());
  if (!header || header->id != file.id() || present == service.saved) return;
  present.write(config, name, sync);
  if (sync) control::confirm_copy_failures(file, present.marks);
  service.saved = std::move(present);
}

}  // namespace holdfast::daemon
