#include "report/workers.hpp"

#include <algorithm>
#include <array>
#include <sstream>

namespace drill {
namespace {

constexpr std::string_view kLead = ": phases since ";
constexpr std::array kFigures{"end_ms",  "computing_ms", "sending_ms",
                              "core_ms", "disk_ms",      "idle_ms"};

// Its times count from "began_ms", which is on the clock that the drill uses too.
Json parse_worker(const std::string& directory, std::string text) {
  std::ranges::replace_if(text, [](char each) { return each == '=' || each == '/'; }, ' ');
  std::istringstream in(text);
  std::string word;
  double began = 0;
  std::size_t stored = 0;
  std::size_t first = 0;
  in >> began >> word >> word >> stored >> word >> word >> first >> word;
  Json worker{{"store", directory.substr(directory.rfind('/') + 1)},
              {"began_ms", began},
              {"stored", stored},
              {"first", first},
              {"phases", Json::object()}};
  while (in >> word) {
    for (const char* const figure : kFigures) {
      double value = 0;
      in >> value;
      worker["phases"][word][figure] = value;
    }
  }
  return worker;
}

}  // namespace

void add_workers(Json& result, const std::string& log, Nanos start) {
  Json& faults = result["faults"];
  for (Json& fault : faults) fault["workers"] = Json::array();
  std::istringstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    const std::size_t lead = line.find(kLead);
    if (lead == std::string::npos) continue;
    Json worker = parse_worker(line.substr(0, lead), line.substr(lead + kLead.size()));
    const double began_s = (worker["began_ms"].get<double>() - to_millis(start)) / 1000;
    Json* cause = nullptr;
    for (Json& fault : faults) {
      if (fault["at_s"] <= began_s) cause = &fault;
    }
    if (cause == nullptr) continue;
    const double back_s = (*cause)["at_s"].get<double>() + (*cause)["outage_s"].get<double>();
    worker["began_ms"] = (began_s - back_s) * 1000;
    (*cause)["workers"].push_back(std::move(worker));
  }
}

}  // namespace drill
