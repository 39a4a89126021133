// One generation of the filter's maps. The attached programs keep it alive without the daemon.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "daemon/config/config.hpp"
#include "daemon/datapath/layout.hpp"
#include "daemon/datapath/turn.hpp"
#include "daemon/sys/bpf.hpp"

namespace holdfast::daemon {

using Counters = std::array<u64, static_cast<std::size_t>(filter::Counter::count)>;

class Tables {
 public:
  // They share the turn of `predecessor`, and wait for it. Without one, they have it.
  static Tables create(const Sizes& sizes, const Tables* predecessor = nullptr);
  // The tables that a program of ours uses, whichever version loaded it.
  static Tables of(const Program& program);

  [[nodiscard]] bool has_own_layout() const;
  // Whether this version's programs can run on them, and they have these sizes.
  [[nodiscard]] bool fit(const Sizes& sizes) const;
  // Loads one of this version's programs, to run on these tables.
  [[nodiscard]] Program load(const std::string& name) const;
  [[nodiscard]] Program load_guard(const std::string& name) const;

  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] bool has(const std::string& name) const { return maps_.contains(name); }
  [[nodiscard]] const Map& operator[](const std::string& name) const;

  // These work on any layout.
  [[nodiscard]] filter::Settings settings() const;
  [[nodiscard]] filter::Service service(u32 index) const;
  [[nodiscard]] u32 generation() const;
  [[nodiscard]] Turn turn() const;
  [[nodiscard]] u32 input_copy_mib() const;
  // Whether tables of these sizes could take over the copy of uncommitted input.
  [[nodiscard]] bool would_input_fit(const Sizes& sizes) const;
  void for_each_converted(const std::function<void(const filter::Entry&)>& visit) const;

  // These need this version's.
  [[nodiscard]] std::optional<protocol::Session> find(const Flow& flow, u64 id) const;
  void for_each_session(const std::function<void(const filter::Entry&)>& visit) const;
  [[nodiscard]] bool is_active_owner(u64 cookie) const;
  [[nodiscard]] Counters counters() const;
  // Sets hf_unreserved from the elements in hf_chunks. REQUIRES: no program uses these tables yet.
  void note_chunks(protocol::i64 taken) const;

 private:
  [[nodiscard]] UniqueFd load_unbound(const std::string& name) const;
  template <typename Value>
  Value read_converted(const std::string& name, u32 index) const;

  std::map<std::string, Map> maps_;
  Layout layout_;
};

// The names of the filter's programs.
inline constexpr std::array kPrograms{"hf_call",    "hf_emit",   "hf_in_eth",
                                      "hf_out_eth", "hf_in_raw", "hf_out_raw"};

bool is_ours(const Program& program);
// Whether the daemon of another network namespace loaded it.
bool is_from_elsewhere(const Program& program);
// Whether it is ours and does nothing, because another generation has the turn. One that came
// with its interface from another network namespace counts too, since its tables are not ours.
bool is_dormant(const Program& program);
// Whether it was loaded from the very filter that this daemon carries.
bool is_this_build(const Program& program);
// That of its tables.
u32 generation_of(const Program& program);

}  // namespace holdfast::daemon
