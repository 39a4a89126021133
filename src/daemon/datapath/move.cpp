#include "daemon/datapath/move.hpp"

#include <bpf/libbpf.h>

#include <future>
#include <mutex>
#include <numeric>

#include "protocol/backlog.hpp"
#include "protocol/handshake.hpp"
#include "protocol/restore.hpp"

namespace holdfast::daemon {
namespace {

using protocol::kClockTickMs;

// Keeps a table frozen only while the copy makes progress, so that if the daemon dies or stalls the
// table thaws before the library's calls run out of patience. Safe from any thread.
class Lease {
 public:
  explicit Lease(const Tables& tables) : generation_(tables.generation()), turn_(tables.turn()) {}

  void renew() { advance(filter::frozen_turn_of(generation_, now() + kLeaseMs)); }
  void pass_to(const Tables& next) { advance(filter::turn_of(next.generation())); }
  void give_up() const { turn_.write(filter::turn_of(generation_)); }

 private:
  static constexpr Millis kLeaseMs = 1000;

  void advance(u64 word) {
    const std::lock_guard lock(mutex_);
    if (!turn_.exchange(word_, word)) {
      fail("the host is too busy to move the table just now: try again");
    }
    word_ = word;
  }

  const u32 generation_;
  const Turn turn_;
  std::mutex mutex_;
  u64 word_ = filter::turn_of(generation_);
};

// It may change the values, which are not yet written.
using ValuesVisitor = std::function<void(std::byte* converted, u32 count)>;

// Converts packed arrays of one map's keys or values.
class Column {
 public:
  Column(const Tables& from, const Tables& to, const std::string& record, u32 from_size,
         u32 to_size)
      : from_size_(from_size), to_size_(to_size) {
    const auto old = from.layout().find(record);
    const auto wanted = to.layout().find(record);
    if (old != from.layout().end() && wanted != to.layout().end()) {
      converter_.emplace(old->second, wanted->second);
      lacks_held_at_ = record == "hf_sessions" && !old->second.contains("session.held_at");
    } else if (from_size != to_size) {
      fail("{} has changed size, and cannot be converted", record);
    }
  }

  const std::byte* convert(const std::byte* items, u32 count, const ValuesVisitor& visit = {}) {
    if (!converter_) return items;
    converted_.assign(count * to_size_, {});
    for (std::size_t i = 0; i < count; ++i) {
      (*converter_)(items + i * from_size_, &converted_[i * to_size_]);
      if (lacks_held_at_) {
        protocol::Session& s = reinterpret_cast<filter::Entry&>(converted_[i * to_size_]).session;
        s.held_at = s.changed_at;
      }
    }
    if (visit) visit(converted_.data(), count);
    return converted_.data();
  }

 private:
  u32 from_size_;
  u32 to_size_;
  std::optional<Converter> converter_;
  bool lacks_held_at_ = false;  // These are the entries of a release before 0.5.0.
  std::vector<std::byte> converted_;
};

// Returns the number of elements.
u32 copy_map(const Tables& from, const Tables& to, const std::string& name, Lease& lease,
             const ValuesVisitor& visit = {}) {
  const Map& source = from[name];
  const Map& target = to[name];
  Column keys(from, to, name + "_key", source.info().key_size, target.info().key_size);
  Column values(from, to, name, source.info().value_size, target.info().value_size);
  u32 copied = 0;
  try {
    source.scan([&](const std::byte* old_keys, const std::byte* old_values, u32 count) {
      lease.renew();
      const std::byte* const converted = values.convert(old_values, count, visit);
      target.write_batch(keys.convert(old_keys, count), converted, count);
      copied += count;
    });
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::argument_list_too_long) throw;
    fail("{} is too small for what the filter holds now",
         name == "hf_chunks" || name == "hf_blocks" ? "input_copy_mib" : "max_sessions");
  }
  return copied;
}

// Fills an empty roll or shortlist.
template <typename Page>
class NewLines {
 public:
  // Returns the line's number.
  u64 add(const Flow& flow) {
    const u32 page = filter::page_of(flow.peer);
    keys_.push_back({page, ++pages_[page].last});
    if constexpr (requires { Page::written; }) ++pages_[page].written;
    lines_.push_back({.flow = flow});
    return keys_.back().number;
  }

  void write_lines(const Map& map) {
    write(map, std::exchange(keys_, {}), std::exchange(lines_, {}));
  }

  void write_pages(const Map& map) const {
    std::vector<u32> indexes(pages_.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    write(map, indexes, pages_);
  }

 private:
  static void write(const Map& map, const auto& keys, const auto& values) {
    if (keys.empty()) return;
    map.write_batch(std::as_bytes(std::span(keys)).data(), std::as_bytes(std::span(values)).data(),
                    keys.size());
  }

  std::vector<Page> pages_{filter::kRollPages};
  std::vector<filter::LineKey> keys_;
  std::vector<filter::Line> lines_;
};

void copy_sessions(const Tables& from, const Tables& to, Lease& lease, Millis frozen_at) {
  std::map<u32, protocol::i64> inbound;
  // A move can leave any peer a backlog, so no session stays quiet.
  NewLines<filter::ShortPage> shortlist;
  std::optional<NewLines<filter::RollPage>> roll;  // Tables from before release 0.5.0 have none.
  if (!from.has("hf_roll")) roll.emplace();
  copy_map(from, to, "hf_sessions", lease, [&](std::byte* values, u32 count) {
    const Millis time = now() - kClockTickMs;
    for (auto& entry : std::span(reinterpret_cast<filter::Entry*>(values), count)) {
      protocol::Session& s = entry.session;
      s.listed_as = s.line != 0 ? shortlist.add(entry.flow) : 0;
      if (filter::is_leftover(s.phase)) continue;
      protocol::convert_rest(s);
      protocol::note_move(s, frozen_at, time);
      if (s.facts.agreed.outbound) {
        to["hf_outbound"].put(s.facts.id, entry.flow);
        continue;
      }
      ++inbound[s.service];
      if (!roll) continue;
      s.wait = {.opened_at = s.born_at, .began_at = s.in.waiting_since};
      s.line = roll->add(entry.flow);
      s.listed_as = shortlist.add(entry.flow);
    }
    shortlist.write_lines(to["hf_shortlist"]);
    if (roll) roll->write_lines(to["hf_roll"]);
  });
  shortlist.write_pages(to["hf_short_pages"]);
  if (roll) roll->write_pages(to["hf_roll_pages"]);
  for (const auto& [service, count] : inbound) to["hf_inbound"].put(service, count);
}

// Returns how many may have had the end of their handshake dropped, and their first input with it.
u32 copy_openings(const Tables& from, const Tables& to, Lease& lease, Millis frozen_at) {
  u32 half_open = 0;
  copy_map(from, to, "hf_openings", lease, [&](std::byte* values, u32 count) {
    for (auto& opening : std::span(reinterpret_cast<protocol::Opening*>(values), count)) {
      if (opening.outbound || !opening.protect || opening.ours_at == 0 ||
          frozen_at - opening.ours_at > protocol::kSilentBacklogMs) {
        continue;
      }
      opening.moved_at = now();
      ++half_open;
    }
  });
  return half_open;
}

// The queue need not be exact, so no session has to wait for this.
void queue_leftovers(const Tables& from, const Tables& to) {
  from.for_each_converted([&](const filter::Entry& entry) {
    if (!filter::is_leftover(entry.session.phase)) return;
    const filter::Leftover leftover{entry.flow, entry.session.deadline};
    bpf_map_update_elem(to["hf_leftovers"].fd(), nullptr, &leftover, BPF_EXIST);
  });
}

// A smaller array lacks the last slots. Returns how many of those have gone to hf_chunks.
u32 copy_slots(const Tables& from, const Tables& to, Lease& lease) {
  u32 displaced = 0;
  const Map& slots = to["hf_slots"];
  from["hf_slots"].for_each<u32, filter::Slot>([&](u32 index, const filter::Slot& slot) {
    if (slot.session_id == 0) return;
    lease.renew();
    if (index < slots.info().max_entries) return slots.put(index, slot);
    const filter::ChunkKey key{slot.session_id, slot.ordinal - 1};
    if (bpf_map_update_elem(to["hf_chunks"].fd(), &key, slot.bytes, BPF_ANY) != 0) {
      fail("input_copy_mib is too small for what the filter holds now");
    }
    ++displaced;
  });
  return displaced;
}

void copy_counters(const Tables& from, const Tables& to) {
  const Fields& old = from.layout().at("hf_counters");
  std::vector<u64> by_cpu(libbpf_num_possible_cpus());
  for (const auto& [name, place] : to.layout().at("hf_counters")) {
    const auto was = old.find(name);
    if (was != old.end() && from["hf_counters"].read(&was->second.offset, by_cpu.data())) {
      to["hf_counters"].write(&place.offset, by_cpu.data());
    }
  }
}

}  // namespace

void move_sessions(const Tables& from, const Tables& to,
                   const std::function<void(u8 service, const Flow&)>& on_half_open) {
  queue_leftovers(from, to);
  Lease lease(from);
  const Millis frozen_at = now() - kClockTickMs;
  try {
    lease.renew();
    wait_for_running_programs();
    u32 half_open = 0;
    auto others = std::async(std::launch::async, [&] {
      const u32 chunks = copy_map(from, to, "hf_chunks", lease);
      for (const char* name : {"hf_blocks", "hf_callers"}) copy_map(from, to, name, lease);
      half_open = copy_openings(from, to, lease, frozen_at);
      if (from.layout().contains("hf_copies")) copy_map(from, to, "hf_copies", lease);
      for (const char* name : {"hf_roll", "hf_roll_pages", "hf_heirs"}) {
        if (from.has(name)) copy_map(from, to, name, lease);
      }
      to.note_chunks(chunks + copy_slots(from, to, lease));
      copy_counters(from, to);
    });
    copy_sessions(from, to, lease, frozen_at);
    others.get();
    // Or a hold that is overdue would seem to have nobody waiting for it.
    if (from.has("hf_called_at")) copy_map(from, to, "hf_called_at", lease);
    if (half_open != 0) {
      to["hf_openings"].for_each<Flow, protocol::Opening>(
          [&](const Flow& flow, const protocol::Opening& opening) {
            lease.renew();
            if (opening.moved_at >= frozen_at) on_half_open(opening.service, flow);
          });
    }
    lease.pass_to(to);
  } catch (...) {
    lease.give_up();
    throw;
  }
}

}  // namespace holdfast::daemon
