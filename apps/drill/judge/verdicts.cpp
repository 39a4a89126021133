#include "judge/verdicts.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace drill {
namespace {

using enum Ending;

constexpr std::size_t kMostExamples = 6;

void charge(Verdict& verdict, const Examples& examples) {
  verdict.violations += examples.count();
  examples.append_to(verdict.examples);
}

void charge(Verdict& verdict, const Board& board, std::initializer_list<Ending> ways) {
  for (const ClassTally& tally : board.classes) {
    for (const Ending how : ways) charge(verdict, tally.ended(how));
  }
}

void charge(Verdict& verdict, const Scenario& scenario, const Board& board, const Loss& loss) {
  ++verdict.violations;
  if (verdict.examples.size() >= kMostExamples) return;
  verdict.examples.push_back(fmt::format(
      "{} at {:.3f} s: {}, which no fault excuses",
      loss.upstream ? "the upstream" : name_of(loss.flow, scenario),
      to_seconds(loss.time - board.start), kEndingNames.at(static_cast<std::size_t>(loss.how))));
}

Verdict judge_acknowledgments(const WireFindings* wire) {
  Verdict verdict{"nothing is acknowledged before it is durable",
                  wire != nullptr && wire->segments_checked > 0};
  if (verdict.judged) charge(verdict, wire->early_acks);
  return verdict;
}

Verdict judge_streams(const Board& board) {
  Verdict verdict{"both streams have no gap and no repeat"};
  charge(verdict, board, {wrong_bytes});
  charge(verdict, board.wrong_payments);
  return verdict;
}

// A terminal's FIN may wait behind its data, so the router cannot tell when it left. What was sent
// to it before then is judged as if it had stayed to see it.
void excuse_departures(const Board& board, const WireFindings& wire, Excuses& excuses,
                       absl::flat_hash_set<std::uint32_t>& excused) {
  for (const Loss& departure : board.departures.listed()) {
    const auto found = wire.disturbances.find(departure.flow.key());
    if (found == wire.disturbances.end()) continue;
    const auto& disturbance = found->second;
    if (disturbance.time >= departure.time || (disturbance.is_reset && excuses.charge(departure))) {
      excused.insert(departure.flow.key());
    }
  }
}

// The router and the terminals mostly see the same incidents, so the larger count stands.
void charge_disturbances(Verdict& verdict, const WireFindings& wire,
                         const absl::flat_hash_set<std::uint32_t>& excused) {
  std::int64_t count = 0;
  for (const auto& [flow, disturbance] : wire.disturbances) {
    if (excused.contains(flow)) continue;
    if (++count <= 3) verdict.examples.push_back(disturbance.description);
  }
  verdict.violations = std::max(verdict.violations, count);
}

}  // namespace

std::array<Verdict, 4> judge(const Scenario& scenario, const Board& board, const WireFindings* wire,
                             Excuses& excuses) {
  Verdict stalls{"terminals see only a stall"};
  Verdict resets{"a session that cannot go on is reset"};
  charge(resets, board, {early_eof, failed, hanging});
  if (scenario.resets_expected) {
    charge(resets, board, {wrong_bytes});
  } else {
    charge(stalls, board, {early_eof, failed, hanging});
  }
  absl::flat_hash_set<std::uint32_t> excused;
  stalls.violations += board.losses.unlisted();
  for (const Loss& loss : board.losses.listed()) {
    if (!excuses.charge(loss)) {
      charge(loss.how == gave_up && scenario.resets_expected ? resets : stalls, scenario, board,
             loss);
    } else if (!loss.upstream) {
      excused.insert(loss.flow.key());
    }
  }
  if (wire != nullptr) {
    excuse_departures(board, *wire, excuses, excused);
    charge_disturbances(stalls, *wire, excused);
  }
  return {judge_acknowledgments(wire), judge_streams(board), stalls, resets};
}

}  // namespace drill
