#include "host/judge.hpp"

#include <algorithm>

#include "holdfast/store_marks.hpp"
#include "host/line.hpp"

namespace holdfast::host {
namespace {

constexpr std::chrono::milliseconds kResetRetry{250};
// Their lines and requests stay in the processor's cache from one pass over them to the next.
constexpr std::size_t kAtATime = 128;

bool shows_stale_store(std::error_code error) {
  return error == Errc::stale_store || error == Errc::input_behind || error == Errc::input_ahead ||
         error == Errc::output_missing;
}

}  // namespace

Judge::Findings Judge::judge(std::span<const std::uint64_t> ids, bool have_slept) {
  Findings findings;
  for (std::size_t next = 0; next < ids.size(); next += kAtATime) {
    judge_some(ids.subspan(next, std::min(kAtATime, ids.size() - next)), have_slept, findings);
  }
  return findings;
}

void Judge::judge_some(std::span<const std::uint64_t> ids, bool have_slept, Findings& findings) {
  std::vector<Line*> lines;
  std::vector<ResumeRequest> requests;
  for (const std::uint64_t id : ids) {
    Line* const line = exchange_.find(id);
    if (line != nullptr && line->phase() == Line::Phase::loaded) lines.push_back(line);
  }
  if (lines.empty()) return;
  requests.reserve(lines.size());
  for (const Line* line : lines) requests.push_back(line->request());
  std::vector<Judged> verdicts = have_slept ? StoreMarks(exchange_.owner).judge_late(requests)
                                            : exchange_.owner.judge(requests);
  found_store_stale_ |= std::ranges::any_of(verdicts, shows_stale_store, &Judged::error);
  for (std::size_t i = 0; i < lines.size(); ++i) {
    Judged& verdict = verdicts[i];
    if (verdict.error == Errc::foreign_ticket && !keeps_foreign(*lines[i])) {
      verdict.error = Errc::gone;
    }
    if (verdict.error == Errc::fenced) throw std::system_error(verdict.error);
    if (verdict.unanswered) findings.unanswered.push_back(lines[i]->id());
    if (verdict.waiting) findings.waiting.push_back(lines[i]->id());
    if (session_ended(verdict.error)) ++findings.ended[verdict.error.message()];
    lines[i]->judged(std::move(verdict));
  }
}

// No start can resume such a session. But the reset of one of this service's needs its address, and
// that may come some seconds after a reboot.
bool Judge::keeps_foreign(const Line& line) {
  if (!StoreMarks(exchange_.owner).issued(line.ticket())) return false;
  if (!line.is_upstream()) return !hold_has_ended();
  // The application must hear of its end before the next connection.
  to_reset_.push_back(line.request());
  reset_at_ = exchange_.now + kResetRetry;
  return false;
}

bool Judge::hold_has_ended() const {
  return exchange_.now >= started_ + StoreMarks(exchange_.owner).hold_time();
}

// A verdict resets the peer, once the host has the address to do that from.
void Judge::step() {
  if (exchange_.now < reset_at_) return;
  if (hold_has_ended()) to_reset_.clear();
  std::erase_if(to_reset_, [&](const ResumeRequest& request) {
    try {
      return session_ended(exchange_.owner.judge(std::span(&request, 1))[0].error);
    } catch (const std::system_error& error) {
      if (error.code() != Errc::no_daemon) throw;
      return false;
    }
  });
  reset_at_ = to_reset_.empty() ? kNever : exchange_.now + kResetRetry;
}

}  // namespace holdfast::host
