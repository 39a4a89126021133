// Writing a line's durable output, and dropping what its peer has acknowledged.
#include <algorithm>

#include "host/line.hpp"

namespace holdfast::host {
namespace {

constexpr std::chrono::milliseconds kReviewDelay{250};
// Output is trimmed after a write, without waiting, when this much of it may be acknowledged.
constexpr std::uint64_t kTrimBytes = std::uint64_t{128} << 10;

}  // namespace

std::size_t Line::room() const {
  return allowance_ - std::min<std::uint64_t>(allowance_, core_.unwritten());
}

// Until it resumes, a session that was loaded also has output that its peer has acknowledged.
std::uint64_t Line::output_in_budget() const {
  if (has_ended()) return 0;
  return saved_.output.end() - std::max(saved_.output.begin(), loaded_output_end_);
}

std::uint64_t Line::unacknowledged() const { return saved_.output.size() + core_.unsealed(); }

void Line::send(std::string_view bytes) {
  core_.send(bytes);
  // The first replies may have to come from an upstream.
  Agenda& agenda = exchange_.agenda;
  if (!agenda.first_replies_only || is_upstream_ || !enlist(kPutOff)) return;
  agenda.put_off.push_back(id());
  agenda.has_late_reply |= has_stored_request();
}

// Sealing can end the session, and uses up room, since records are longer than their clear text.
std::uint64_t Line::output_end() {
  const bool seals = core_.unsealed() > 0 && !has_ended();
  const std::uint64_t end = core_.seal();
  if (seals && (room() == 0 || has_ended() || core_.reset_at())) tell_engine();
  return end;
}

void Line::flush() {
  write();
  if (input_is_over_ && !will_be_read()) core_.close_if_finished();
  plan_review();
  if (error() == Errc::fenced) throw std::system_error(Errc::fenced);
}

void Line::write() {
  const bool had_room = room() > 0;
  const bool was_behind = !has_room_again();
  const Core::Wrote wrote = core_.write();
  if (wrote == Core::Wrote::nothing) return;
  if (wrote == Core::Wrote::part) {
    allowance_ = std::max(kLeastAllowance, allowance_ - (allowance_ / 4));
  } else if (was_behind) {
    allowance_ = std::min(std::size_t{2} * allowance_, exchange_.most_room);
  }
  if ((had_room && room() == 0) || (was_behind && has_room_again())) tell_engine();
  if (core_.in_flight() >= kTrimBytes) trim();
}

void Line::plan_review() {
  const bool waits = core_.awaits_acknowledgment() || core_.reset_at() || offer() == Offer::later;
  if (waits && enlist(kReviews)) {
    exchange_.agenda.reviews.emplace_back(exchange_.now + kReviewDelay, id());
  }
}

void Line::trim() { core_.trim(); }

std::uint64_t Line::may_drop(std::uint64_t offset) {
  // A server that refuses our certificate acknowledges output, and never reads it.
  if (keeper_ != nullptr) {
    offset = core_.may_be_refused(offset) ? saved_.output.begin() : keeper_->acknowledged(offset);
  }
  if (offset > saved_.output.begin()) exchange_.store.trimmed();
  return offset;
}

}  // namespace holdfast::host
