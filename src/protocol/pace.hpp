// The control law for a recovery's rate. It knows nothing of the link, and steers by how much
// longer than usual the peers take to answer probes. The daemon runs it, and sets the meter.
//
// Hosts that share a link know nothing of each other, but they see the same queue. The one that
// aims for a longer queue takes rate from the others. So each aims for a queue in proportion to the
// time that its waiting sessions still need, and all hosts come to finish together.
#pragma once

#include "protocol/words.hpp"

namespace holdfast::protocol {

class Pace {
 public:
  // It starts as if to answer all the `waiting` sessions in 0.4 s. To start too
  // fast costs little, since the link is then busy while the replies that it dropped wait their
  // turn again.
  Pace(u32 waiting, Millis round_trip)
      : round_trip_(static_cast<double>(max(round_trip, kShortestRoundMs))) {
    expect(waiting);
  }

  // More sessions may turn out to be waiting than it started with.
  void expect(u32 waiting) {
    const double first = max(kFirstRateEach * waiting, first_);
    if (!has_met_queue_) rate_ *= first / first_;
    first_ = first;
  }

  // In packets a second. A queue slows it at once, as it would a window of packets in flight.
  [[nodiscard]] double rate() const {
    const double queue = proven_ != 0 ? 0 : this->queue();
    return max(rate_ * span() / (span() + queue + silence_), least());
  }

  [[nodiscard]] double least() const { return max(first_ / kWidestFall, claim_); }

  // For the queue, in milliseconds.
  [[nodiscard]] double longest_target() const { return max(round_trip_, kShortestSpanMs) / 2; }

  // One with no queue, zero at the queue that it aims for, and minus one at twice that.
  [[nodiscard]] double room() const { return max(1 - queue() / aim(), -1.0); }

  // Probes are going unanswered.
  [[nodiscard]] bool is_in_the_dark() const { return silence_ != 0 || is_missing(); }

  // The third shortest of the latest delays. A queue that all peers share delays every probe, which
  // jitter and the queues of some branches do not.
  [[nodiscard]] double delay() const {
    Millis shortest = kNever;
    for (const Millis candidate : delays_) {
      u32 no_longer = 0;
      for (const Millis other : delays_) no_longer += other <= candidate ? 1 : 0;
      if (no_longer >= 3) shortest = min(shortest, candidate);
    }
    return static_cast<double>(shortest);
  }

  // Probes take only a small share of a slow link.
  [[nodiscard]] Millis probe_gap() const {
    const double gap = max(round_trip_, kShortestSpanMs) / kProbesPerRound;
    return static_cast<Millis>(max(gap, min(1000 * kPacketsPerProbe / rate_, kLongestProbeGapMs)));
  }

  [[nodiscard]] Millis usual_round_trip() const { return static_cast<Millis>(round_trip_); }

  // The round trip that a packet has ahead of it now.
  [[nodiscard]] Millis round_trip() const {
    return static_cast<Millis>(round_trip_ + delay() + silence_);
  }

  // How much longer than its least round trip a probe may take before it is overdue.
  [[nodiscard]] Millis patience() const { return static_cast<Millis>(span() + 2 * delay()); }

  void answered(Millis delay) {
    delays_[answers_++ % kSamples] = delay;
    detour_ = min(detour_, this->delay());
    if (answers_ >= kSamples) least_delay_ = min(least_delay_, this->delay());
    raise(peak_, queue());
    news_ = min(news_ + 2.0 / kSamples, 1.0);
    missed_ <<= 1;
    lost_ <<= 1;
  }

  // A probe is overdue, and one that left after it has been answered. Its peer may be unreachable.
  void missed() { missed_ = missed_ << 1 | 1; }

  // The peer of a missed probe has answered the next at once, so the path has lost the first.
  void lost() { lost_ = lost_ << 1 | 1; }

  // A missed probe has been answered after all.
  void answered_late() { missed_ &= missed_ - 1; }

  // Whether nearly all first replies have been acknowledged. Every miss is then a loss, and that is
  // the only sign of a short queue on the way back.
  void set_all_reachable(bool are_all) { are_all_reachable_ = are_all; }

  // How long a probe has been overdue with no later one answered, or zero. The path or the host has
  // then stalled. That slows the packets while it lasts, but says nothing of the link's rate.
  void set_silence(Millis silence) { silence_ = static_cast<double>(silence); }

  // The rate at which first replies have been acknowledged while more of them wait, or zero. It
  // overrules the probes, which also measure the way back, where the peers' retries queue.
  void set_proven_rate(double rate) { proven_ = rate; }

  // How many sessions wait for nothing but their reopening, or zero for the usual target.
  void set_unopened(u64 sessions) { unopened_ = static_cast<double>(sessions); }

  // A rate that is this host's share of the link, or zero. It claims that however long the queue
  // is, but by a slow start, and only as far as the link loses few probes.
  void set_own_share(double rate) { own_share_ = rate; }

  // Whether the rate is being saved up for busy sessions. Their load shows late and lasts long, so
  // on a link that has had a queue they get a slow start. The earlier rate then comes back.
  void set_saving(bool is_saving) {
    if (is_saving && rate_before_saving_ == 0) {
      rate_before_saving_ = rate_;
      if (has_met_queue_) rate_ = least();
    } else if (!is_saving) {
      raise(rate_, rate_before_saving_);
      rate_before_saving_ = 0;
    }
  }

  // `wanted` is whether sessions have been waiting for the meter in those milliseconds.
  void pass_time(Millis elapsed, bool wanted) {
    if (silence_ != 0) return;
    const double rounds = min(static_cast<double>(elapsed) / round(), 1.0);
    rounds_in_use_ = min(max(rounds_in_use_ + (wanted ? rounds : -rounds), 0.0), 2 * kRoundsToTell);
    // A queue that drops at this delay has no room for a longer one.
    target_ = is_dropping() ? min(target_, max(queue() / 2, kLeastDelayMs))
                            : min(target_ * (1 + kTargetGain * rounds), longest_target());
    has_met_queue_ = has_met_queue_ || queue() > target_ / 3 || may_be_dropping();
    rate_ *= 1 + gain(wanted) * rounds;
    press_claim(rounds);
    if (proven_ != 0) follow_acks();
    news_ = max(news_ - rounds, 0.0);
    rate_ = min(max(rate_, least()), kMostRate);
    look_for_detour(rounds);
  }

 private:
  static constexpr u32 kSamples = 8;
  static constexpr int kTellingMisses = 3;
  static constexpr double kLeastDelayMs = 2;  // That the clock can tell from none.
  static constexpr double kProbesPerRound = 15;
  static constexpr double kPacketsPerProbe = 10;
  static constexpr double kLongestProbeGapMs = 30;
  static constexpr Millis kShortestRoundMs = 5;
  // A busy host delays packets by some milliseconds, however wide the link is.
  static constexpr double kShortestSpanMs = 20;
  static constexpr double kFirstRateEach = 2.5;
  static constexpr double kLeastFirstRate = 400;
  static constexpr double kMostRate = 4e6;
  // The recovery has to end even if other traffic keeps the link's queue full.
  static constexpr double kWidestFall = 20;
  // The most that the rate changes in a round. A quicker rise overshoots by a whole queue, and a
  // quicker fall leaves the link idle after a burst of other traffic.
  static constexpr double kRiseGain = 0.15;
  static constexpr double kFallGain = 0.07;
  static constexpr double kFirstRiseGain = 0.3;  // While it sees no queue and no miss.
  static constexpr double kLossGain = 0.04;      // For each loss.
  static constexpr double kProvenGain =
      0.1;  // How far the queue moves the rate from the proven one.
  static constexpr double kMostUnproven = 4;
  // A rate shows in the probes only this long after it has come into use.
  static constexpr double kRoundsToTell = 2;
  static constexpr double kTargetGain = 0.01;
  static constexpr double kClaimCut = 0.3;    // In a round of losses.
  static constexpr double kClaimGain = 0.03;  // After them.
  static constexpr double kLeastRoom = 0.25;
  static constexpr double kSteadyRounds = 6;
  // It aims at the target itself if the rate has this many packets a second for each session.
  static constexpr double kRateEachUnopened = 8;
  static constexpr double kLeastShare = 0.2;
  static constexpr double kMostShare = 1.25;  // A longer queue overflows more often.

  // How long a change of the rate takes to show: a round trip, or half of the samples.
  [[nodiscard]] double round() const {
    return max(round_trip_, static_cast<double>(probe_gap() * kSamples) / 2);
  }
  [[nodiscard]] double span() const { return max(round(), kShortestSpanMs); }
  [[nodiscard]] double queue() const { return delay() - detour_; }
  [[nodiscard]] double aim() const {
    if (unopened_ == 0) return target_;
    const double share = min(max(kRateEachUnopened * unopened_ / rate_, kLeastShare), kMostShare);
    return max(share * target_, kLeastDelayMs);
  }

  // Of the last 12 probes. Only some losses are confirmed, so those count among the last 24.
  [[nodiscard]] int misses() const { return __builtin_popcount(missed_ & 0xfff); }
  [[nodiscard]] bool is_missing() const { return misses() >= kTellingMisses; }
  [[nodiscard]] int losses() const {
    return max(__builtin_popcount(lost_ & 0xff'ffff), are_all_reachable_ ? misses() : 0);
  }

  // A queue that is shorter than the target shows only by loss. Loss with no queue is the path's
  // own.
  [[nodiscard]] bool may_be_full() const { return queue() >= max(peak_ / 3, kLeastDelayMs); }
  [[nodiscard]] bool is_dropping() const { return losses() >= kTellingMisses && may_be_full(); }
  [[nodiscard]] bool may_be_dropping() const {
    return losses() > kTellingMisses || ((is_missing() || losses() > 1) && may_be_full());
  }

  // The rate's change in a round. It never rests at the target, so a queue of its making never
  // stands still.
  [[nodiscard]] double gain(bool wanted) const {
    if (is_dropping()) return -kLossGain * losses();
    if (room() < 0) return kFallGain * (is_missing() ? -2 : min(room(), -0.5));
    const bool is_tried = wanted && news_ > 0 && rounds_in_use_ >= kRoundsToTell;
    if (!is_tried || may_be_dropping()) return 0;
    return (has_met_queue_ || missed_ != 0 ? kRiseGain : kFirstRiseGain) * max(room(), kLeastRoom);
  }

  // The link may have become narrower since the share was measured.
  void press_claim(double rounds) {
    if (!is_missing()) {
      most_claim_ = min(most_claim_ * (1 + kClaimGain * rounds), kMostRate);
    } else if (claim_ != 0) {
      most_claim_ = min(most_claim_, claim_ * (1 - kClaimCut * rounds));
    }
    claim_ = min(least() * (1 + kRiseGain * rounds), min(own_share_, most_claim_));
  }

  // Replies may outrun their ACKs until the queue is long, since many peers may be dead or slow.
  void follow_acks() {
    rate_ = min(rate_, kMostUnproven * proven_);
    if (queue() >= kLeastDelayMs) rate_ = min(rate_, max(first_, proven_));
    if (room() < kLeastRoom) rate_ = proven_ * (1 + kProvenGain * room());
  }

  // A queue grows, shrinks or overflows as the rate changes. A delay that does none of these is the
  // route's own, and what it has cost the rate is given back. But the sessions that have reopened
  // can keep a queue just full for a while, so a delay that has come since the recovery began must
  // also outlast a long time at the least rate.
  void look_for_detour(double rounds) {
    if (is_missing()) detour_ = 0;
    const double change = max(delay() - steady_.delay, steady_.delay - delay());
    const double noise = max(queue() / 4, kLeastDelayMs);
    if (is_missing() || proven_ != 0 || change > noise) steady_ = {delay(), rate_, 0};
    const bool is_old = delay() <= 2 * least_delay_;
    if (is_old || rate_ == least()) steady_.rounds += rounds;
    if (steady_.rounds < (is_old ? kSteadyRounds : 2 * kSteadyRounds)) return;
    detour_ = delay();
    raise(rate_, steady_.rate);
    steady_ = {delay(), rate_, 0};
  }

  double rate_ = kLeastFirstRate;
  double first_ = kLeastFirstRate;
  double proven_ = 0;
  double unopened_ = 0;
  double own_share_ = 0;
  double claim_ = 0;
  double most_claim_ = kMostRate;
  double rate_before_saving_ = 0;
  double round_trip_;                 // The peers' median.
  double target_ = longest_target();  // For the queue.
  double detour_ = 0;                 // The part of the delay that no lower rate would remove.
  double least_delay_ = static_cast<double>(kNever);
  double peak_ = 0;
  double silence_ = 0;
  double rounds_in_use_ = 0;  // Lately, less those in which the rate held nothing back.
  double news_ = 0;           // For how many rounds the latest answers may still let the rate rise.
  bool has_met_queue_ = false;
  bool are_all_reachable_ = false;
  // The delay has stayed near this one for so many rounds, before which that was the rate.
  struct {
    double delay;
    double rate;
    double rounds;
  } steady_{};
  Millis delays_[kSamples] = {};
  u32 answers_ = 0;
  // One bit for each of the latest probes.
  u32 missed_ = 0;
  u32 lost_ = 0;
};

}  // namespace holdfast::protocol
