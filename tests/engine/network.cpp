#include "network.hpp"

#include <ranges>

#include "holdfast/error.hpp"

namespace holdfast::simulated {

class Wire::Line final : public ports::Line {
 public:
  Line(Wire& wire, store::SavedSession& saved, Phase phase)
      : wire_(wire), peer_(wire.network_.connections.at(saved.id)), saved_(saved), phase_(phase) {
    wire_.lines_[saved.id] = this;
    released_ = cut_ = here();
  }
  Line(const Line&) = delete;
  Line& operator=(const Line&) = delete;
  ~Line() override { wire_.lines_.erase(peer_.id); }

  [[nodiscard]] Phase phase() const override { return phase_; }
  [[nodiscard]] std::error_code error() const override { return peer_.error; }
  [[nodiscard]] bool is_upstream() const override { return peer_.upstream; }
  [[nodiscard]] std::string_view input() const override { return saved_.input.view(); }
  [[nodiscard]] bool input_ended() const override { return saved_.has(store::kInputEnded); }
  [[nodiscard]] bool output_ended() const override { return saved_.has(store::kOutputEnded); }

  Time read() override {
    reopened_ = false;
    if (!is_readable()) return kNever;
    const auto first = peer_.arrivals.upper_bound(saved_.input.end());
    saved_.input.append(std::string_view(peer_.sent).substr(saved_.input.end()));
    if (peer_.sent_fin) saved_.flags |= store::kInputEnded;
    return first == peer_.arrivals.end() ? machine::now() : first->second;
  }
  void consume(std::size_t size) override { saved_.input.drop_before(saved_.input.begin() + size); }
  void pause_input(bool paused) override { reopened_ |= std::exchange(paused_, paused) && !paused; }
  void send(std::string_view bytes) override { saved_.output.append(bytes); }
  void end_output() override { saved_.flags |= store::kOutputEnded; }

  void abort() override {
    if (!wire_.fenced_) peer_.end(Errc::aborted);
    phase_ = Phase::ended;
  }

  void save() override {
    require(phase_ != Phase::loaded, "version: session {} was saved unjudged", peer_.id);
    saved_.version = control::version_after(peer_.record, saved_.version);
    cut_ = here();
  }

  [[nodiscard]] bool has_news() const {
    return phase_ == Phase::open && (peer_.error || reopened_ || is_readable());
  }

  void notice() {
    if (wire_.network_.is_faulty && wire_.dice_.one_in(100)) phase_ = Phase::held;
    if (peer_.error) phase_ = Phase::ended;
  }

  void resume() {
    if (phase_ == Phase::loaded && machine::now() < wire_.network_.address_comes) return;
    if (phase_ == Phase::loaded && !peer_.error) {
      peer_.record = control::after_load(peer_.record, saved_.version);
      if (peer_.record.ended != protocol::Reason::none) peer_.end(Errc::stale_store);
    }
    phase_ = wire_.network_.is_faulty && wire_.dice_.one_in(4) ? Phase::held : Phase::open;
    if (peer_.error) phase_ = Phase::ended;
    transmit();
  }

  void release() {
    if (peer_.error) return;
    const auto record = control::after_confirm(peer_.record, cut_.version);
    require(record.has_value(), "version: session {} confirmed one that is not its own", peer_.id);
    peer_.record = *record;
    released_ = cut_;
    transmit();
  }

 private:
  struct Cut {
    std::uint64_t version;
    std::uint64_t input;
    std::uint64_t output;
    bool input_ended;
    bool output_ended;
  };

  [[nodiscard]] Cut here() const {
    return {saved_.version, saved_.input.end(), saved_.output.end(), input_ended(), output_ended()};
  }

  [[nodiscard]] bool is_readable() const {
    return phase_ == Phase::open && !paused_ && !peer_.error && !wire_.fenced_ &&
           (saved_.input.end() < peer_.sent.size() || input_ended() != peer_.sent_fin);
  }

  void transmit() {
    if (phase_ != Phase::open) return;
    const Cut& cut = released_;
    const std::uint64_t from = peer_.received.size();
    require(cut.input <= peer_.durable_input && cut.output <= peer_.durable_output,
            "early: session {} was acknowledged or answered ahead of the disk", peer_.id);
    require(cut.input >= peer_.acknowledged && cut.output >= from && saved_.output.begin() <= from,
            "offset: session {} went on from the wrong one", peer_.id);
    if (wire_.dice_.one_in(2)) saved_.output.drop_before(from);
    peer_.acknowledged = cut.input;
    peer_.received += saved_.output.from(from).substr(0, cut.output - from);
    peer_.received_fin = cut.output_ended;
    if (cut.input_ended && cut.output_ended) peer_.end(Errc::finished);
  }

  Wire& wire_;
  Connection& peer_;
  store::SavedSession& saved_;
  Phase phase_;
  Cut cut_{};
  Cut released_{};
  bool paused_ = false;
  bool reopened_ = false;
};

std::unique_ptr<ports::Line> Wire::load(store::SavedSession& session) {
  return std::make_unique<Line>(*this, session, Line::Phase::loaded);
}

std::unique_ptr<ports::Line> Wire::take_new(store::SavedSession& session) {
  if (fenced_ || machine::now() < network_.address_comes) return nullptr;
  for (Connection& peer : network_.connections | std::views::values) {
    if (peer.error || lines_.contains(peer.id)) continue;
    if (!control::is_unsaved(peer.record)) {
      peer.end(Errc::stale_store);
      continue;
    }
    peer.record = control::after_load(peer.record, 0);
    session.id = peer.id;
    return std::make_unique<Line>(*this, session, Line::Phase::open);
  }
  return nullptr;
}

void Wire::resume(std::span<ports::Line* const> lines) {
  if (fenced_) return;
  for (ports::Line* line : lines) static_cast<Line*>(line)->resume();
}

void Wire::release(std::span<ports::Line* const> lines) {
  if (fenced_) return;
  for (ports::Line* line : lines) static_cast<Line*>(line)->release();
}

std::vector<std::uint64_t> Wire::take_news() {
  std::vector<std::uint64_t> ids = news();
  for (const std::uint64_t id : ids) lines_.at(id)->notice();
  return ids;
}

std::vector<std::uint64_t> Wire::news() const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, line] : lines_) {
    if (!fenced_ && line->has_news()) ids.push_back(id);
  }
  return ids;
}

}  // namespace holdfast::simulated
