#include "judge/verdicts.hpp"

#include <algorithm>

namespace drill {
namespace {

using enum Ending;

void charge(Verdict& verdict, const Board& board, std::initializer_list<Ending> ways) {
  verdict.violations += board.ended(ways);
  for (const ClassTally& tally : board.classes) {
    for (const Ending how : ways) tally.ended(how).append_to(verdict.examples);
  }
}

Verdict judge_acknowledgments(const WireFindings* wire) {
  Verdict verdict{"nothing is acknowledged before it is durable",
                  wire != nullptr && wire->segments_checked > 0};
  if (!verdict.judged) return verdict;
  verdict.violations = wire->early_acks.count();
  wire->early_acks.append_to(verdict.examples);
  return verdict;
}

Verdict judge_streams(const Board& board) {
  Verdict verdict{"both streams have no gap and no repeat"};
  charge(verdict, board, {wrong_bytes});
  return verdict;
}

Verdict judge_stalls(const Scenario& scenario, const Board& board, const WireFindings* wire) {
  Verdict verdict{"terminals see only a stall", !scenario.resets_expected};
  if (!verdict.judged) return verdict;
  charge(verdict, board, {reset, early_eof, failed, refused, hanging, unconnected});
  if (wire != nullptr) {  // The router and the terminals mostly see the same incidents.
    verdict.violations = std::max(verdict.violations, wire->disturbances.count());
    wire->disturbances.append_to(verdict.examples);
  }
  return verdict;
}

Verdict judge_resets(const Scenario& scenario, const Board& board) {
  Verdict verdict{"a session that cannot go on is reset"};
  charge(verdict, board, {early_eof, failed, hanging});
  if (scenario.resets_expected) charge(verdict, board, {wrong_bytes});
  return verdict;
}

}  // namespace

std::array<Verdict, 4> judge(const Scenario& scenario, const Board& board,
                             const WireFindings* wire) {
  return {judge_acknowledgments(wire), judge_streams(board), judge_stalls(scenario, board, wire),
          judge_resets(scenario, board)};
}

}  // namespace drill
