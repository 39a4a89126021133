#pragma once

#include <map>
#include <utility>

#include "daemon/datapath/records.hpp"
#include "order/handled_mark.hpp"
#include "protocol/waiting.hpp"

namespace holdfast::daemon {

// Keeps each service's order::HandledMark in its file of records. Use one for each table.
class HandledMarks {
 public:
  void add(const protocol::Session& s, Millis began_at) {
    order::HandledMark& mark = marks_[s.service];
    if (protocol::has_lapsed(s.forerunner, began_at)) {
      add_lapsed(s.service, s.forerunner.wait.owed_since);
    } else if (s.forerunner.wait.owed_since > 0) {
      mark.add_owed(time_of(s.forerunner.wait.owed_since));
    }
    if (protocol::has_lapsed(s, began_at)) return add_lapsed(s.service, s.wait.owed_since);
    if (!s.facts.agreed.outbound) add_lapsed(s.service, protocol::unheard_since(s, began_at));
    if (s.wait.owed_since > 0) mark.add_owed(time_of(s.wait.owed_since));
    if (protocol::hides_input(s, began_at)) mark.add_owed(time_of(s.wait.began_at));
    if (const Millis since = protocol::hidden_since(s, began_at)) mark.add_owed(time_of(since));
    if (owes_backlog(s)) mark.add_owed(time_of(s.backlog.began_at));
    const bool is_read = s.phase == Phase::ended ? s.wait.watched : s.phase != Phase::unprotected;
    const protocol::Offset arrived = std::min(s.in.received, s.in.fin);
    if (!is_read || arrived <= s.in.committed) return;
    mark.add_uncommitted(s.facts.id, time_of(s.wait.began_at), static_cast<u64>(s.in.committed),
                         static_cast<u64>(arrived), time_of(began_at));
  }

  void save(const Setup& setup, const Records& records, Millis began_at) {
    for (const auto& [index, service] : setup.services) {
      // The filter's clock is coarser than ours.
      const order::Time mark = marks_[index].finish(time_of(began_at)) - kClockTick;
      const auto file = records.of(service.name);
      const Millis unlisted = unlisted_before(records.debtors(service.name));
      Millis lapsed_since = std::exchange(lapsed_since_[index], 0);
      if (unlisted != 0) lapsed_since = -unlisted;
      if (file)
        control::set_header_word(file->fd(), control::HeaderWord::lapsed_since, lapsed_since);
      if (file && control::header_word(file->fd(), control::HeaderWord::stray_addresses) == 0) {
        control::set_header_word(file->fd(), control::HeaderWord::handled_before,
                                 mark.time_since_epoch() / std::chrono::milliseconds(1));
      }
    }
  }

 private:
  static constexpr std::chrono::milliseconds kClockTick{protocol::kClockTickMs};

  // A backlog has ended, or its sender has closed, and some of it has yet to be handled.
  static bool owes_backlog(const protocol::Session& s) {
    const protocol::Backlog& b = s.backlog;
    const bool is_open = b.since != 0;
    if (b.began_at == 0 || (is_open && s.in.fin == protocol::kNever && s.phase != Phase::ended)) {
      return false;
    }
    if (s.wait.owed_since > 0 && (is_open || s.wait.owed_since <= b.freed_at)) return true;
    return !filter::is_leftover(s.phase) && s.in.committed < (is_open ? s.in.fin : b.sent);
  }

  // Input that is no longer waited for. Later connections still need their surveys, to be marked.
  // It is kept apart, since after a table loss the mark dates all input.
  void add_lapsed(u8 service, Millis since) {
    Millis& oldest = lapsed_since_[service];
    if (since > 0 && (oldest == 0 || since < oldest)) oldest = since;
  }

  static order::Time time_of(Millis time) { return order::Time(std::chrono::milliseconds(time)); }

  std::map<u8, order::HandledMark> marks_;
  std::map<u8, Millis> lapsed_since_;
};

}  // namespace holdfast::daemon
