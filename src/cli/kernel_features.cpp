#include "cli/kernel_features.hpp"

#include <bpf/libbpf.h>
#include <sched.h>

#include <array>
#include <fstream>
#include <future>

#include "base/check.hpp"
#include "daemon/sys/hook.hpp"
#include "daemon/sys/nft.hpp"
#include "daemon/sys/sockets.hpp"

namespace holdfast::daemon {
namespace {

Program load_empty_program() {
  const std::array<bpf_insn, 2> code{{{.code = BPF_ALU64 | BPF_MOV}, {.code = BPF_JMP | BPF_EXIT}}};
  return Program(UniqueFd(
      check(bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "trial", "", code.data(), code.size(), nullptr),
            "loading a program")));
}

// In a network namespace of its own, which ends with the thread.
void try_hook() {
  std::async(std::launch::async, [] {
    check(unshare(CLONE_NEWNET), "making a network namespace");
    Hook{1, Hook::egress}.prepend(load_empty_program());
  }).get();
}

std::function<void()> helper(bpf_func_id id) {
  return [id] {
    if (libbpf_probe_bpf_helper(BPF_PROG_TYPE_SCHED_CLS, id, nullptr) != 1) {
      fail("the verifier does not know it");
    }
  };
}

std::function<void()> rule(const char* family, const char* text) {
  return [=] {
    Nft dry_run(0, true);
    // The listing keeps the library from reading others' sets, on which it may crash.
    if (!dry_run.run(fmt::format("table {0} holdfast_trial {{ chain trial {{ type route hook output"
                                 " priority 0; {1}; }}; }}\nlist table {0} holdfast_trial",
                                 family, text))) {
      fail("{}", dry_run.error());
    }
  };
}

}  // namespace

std::vector<KernelFeature> kernel_features() {
  return {
      {"BPF programs for traffic control", "CONFIG_BPF_SYSCALL", load_empty_program},
      {"the BPF helper bpf_loop", "Linux 5.17 or later", helper(BPF_FUNC_loop)},
      {"BPF dynamic pointers", "Linux 5.19 or later", helper(BPF_FUNC_dynptr_from_mem)},
      // That the kernel can list tcx programs shows that it has tcx.
      {"a tcx or clsact hook", "Linux 6.6 or later, or the modules sch_ingress and cls_bpf",
       [] {
         if (&hook_kind() == &kClsact) try_hook();
       }},
      {"nftables", "the module nf_tables, with CONFIG_NF_TABLES_INET", rule("inet", "accept")},
      {"nftables' `ct`", "the module nft_ct", rule("inet", "notrack")},
      {"nftables' `rt ipsec`", "CONFIG_XFRM", rule("inet", "rt ipsec exists")},
      {"nftables' `dup` for IPv4", "the module nft_dup_ipv4", rule("ip", "dup to 127.0.0.1")},
      {"nftables' `dup` for IPv6", "the module nft_dup_ipv6", rule("ip6", "dup to ::1")},
      {"lists of UDP sockets", "the module udp_diag", [] { Sockets().udp_cookies(); }},
      {"lists of TCP sockets", "the module tcp_diag", [] { Sockets().ordinary_connections(1); }},
      // No socket has port zero, so this destroys nothing, but a kernel without the call says so.
      {"a way to destroy sockets", "CONFIG_INET_DIAG_DESTROY", [] { Sockets().destroy({}, 0, 1); }},
  };
}

bool is_in_user_namespace() {
  u64 inside = 0;
  u64 outside = 0;
  u64 count = 0;
  std::ifstream map("/proc/self/uid_map");
  map >> inside >> outside >> count;
  return map.is_open() && count != UINT32_MAX;
}

}  // namespace holdfast::daemon
