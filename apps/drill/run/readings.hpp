#pragma once

#include "report/results.hpp"
#include "rig/census.hpp"
#include "run/rig.hpp"

namespace drill {

// The counters at one end of the steady window.
struct Reading {
  Sample sample;
  CoreTimes gateway_cores;
  CoreTimes rig_cores;
  double process_s = 0;
  std::int64_t disk_bytes = 0;
  TcpCounters gateway_tcp;
  TcpCounters terminal_tcp;
};

// Waits until `time` first.
Reading take_reading(const Rig& rig, Nanos time);

void add_cpu(Json& result, const CorePlan& cores, const Reading& from, const Reading& to);
void add_disk(Json& result, const Reading& from, const Reading& to);
void add_tcp(Json& result, const Network& network, const Reading& from, const Reading& to);
void add_links(Json& result, const Rig& rig);

}  // namespace drill
