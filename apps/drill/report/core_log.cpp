#include "report/core_log.hpp"

#include <cmath>

#include "periodic.hpp"
#include "rig/census.hpp"

namespace drill {

CoreLog::CoreLog(Nanos start, const CorePlan& cores)
    : start_(start), thread_(periodically(start, 100 * kMillisecond, [this, &cores] {
        add("gateway", cores.gateway);
        add("rig", cores.rig);
      })) {}

void CoreLog::add(const char* name, const Cores& cores) {
  const CoreTimes times = read_core_times(cores);
  Json& columns = log_[name];
  columns["count"] = cores.size();
  for (const auto& [key, seconds] : {std::pair("t_s", to_seconds(now() - start_)),
                                     {"tasks_s", times.task_s},
                                     {"softirq_s", times.softirq_s},
                                     {"disk_s", times.disk_s},
                                     {"stolen_s", times.stolen_s},
                                     {"idle_s", times.idle_s - times.disk_s - times.stolen_s}}) {
    columns[key].push_back(std::round(seconds * 1000) / 1000);
  }
}

Json CoreLog::finish() {
  thread_ = {};
  return log_;
}

}  // namespace drill
