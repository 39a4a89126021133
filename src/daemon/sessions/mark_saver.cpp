#include "daemon/sessions/mark_saver.hpp"

#include <fcntl.h>

#include <condition_variable>

#include "base/file.hpp"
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
      try {
        save(setup->config, service, !is_last);
      } catch (const std::exception&) {
        continue;  // The disk may be full. The next round tries again.
      }
    }
  }
}

// A mark that is behind misses a restore, but never condemns the true store.
void MarkSaver::save(const Config& config, const ServiceConfig& service, bool sync) {
  const auto file = datapath_.records().of(service.name);
  if (!file) return;
  std::string marks = file->marks();
  const auto header = control::RecordHeader::of(file->fd());
  if (!header || header->id != file->id() || marks == saved_[service.name]) return;
  const std::filesystem::path path = marks_path(config, service);
  const UniqueFd copy = open_file(AT_FDCWD, path, O_WRONLY | O_CREAT | O_NOFOLLOW);
  write_at(copy.get(), marks + marks_stamp(path), 0);
  if (sync) {
    sync_data(copy.get(), path.native());
    control::confirm_copy_failures(*file, marks);
  }
  saved_[service.name] = std::move(marks);
  if (!datapath_.records().of(service.name)) unlink(path.c_str());  // A reload has just removed it.
}

}  // namespace holdfast::daemon
