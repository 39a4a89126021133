#pragma once

#include <sys/mount.h>

#include <filesystem>

#include "base/check.hpp"
#include "rig/network.hpp"
#include "rig/process.hpp"
#include "run/system.hpp"

namespace drill {

// What the programs on one gateway host have in common.
struct Stage {
  const Scenario& scenario;
  const System& system;
  Network& network;
  CorePlan cores;
  std::filesystem::path directory;
  std::uint32_t host = 0;

  [[nodiscard]] std::shared_ptr<const Namespace> space() const { return network.host(host); }
  // Stands for /run/holdfast, where the version records lie beside the socket.
  [[nodiscard]] std::filesystem::path runtime() const { return directory / "run"; }
  // A tmpfs, as /run is. On a disk, each write to a clean page of the records would wait for it.
  void mount_runtime() const {
    create_directory(runtime());
    holdfast::check(mount("run", runtime().c_str(), "tmpfs", 0, "mode=755"), "mount a tmpfs");
  }
  void unmount_runtime() const { umount2(runtime().c_str(), MNT_DETACH); }
  [[nodiscard]] std::filesystem::path socket() const { return runtime() / "socket"; }
  [[nodiscard]] std::string socket_variable() const {
    return "HOLDFAST_SOCKET=" + socket().string();
  }

  // Runs on the gateway host and its cores.
  [[nodiscard]] std::unique_ptr<ProcessGroup> launch(Command command, int output_fd) const {
    const auto where = space();
    command.where = where.get();
    command.cores = cores.working;
    command.environment.push_back(socket_variable());
    return std::make_unique<ProcessGroup>(command, output_fd);
  }
};

}  // namespace drill
