#include "stack.hpp"

namespace holdfast::simulation {
namespace {

constexpr Stack kBsd{.family = Family::bsd_like,
                     .window_rule = WindowRule::by_wl1,
                     .probe = Probe::next_byte,
                     .rto = 1000,
                     .first_probe = 5000,
                     .retries = 12};

// With its documented timers, or hardened.
Stack draw_windows(Dice& dice) {
  Stack stack = kBsd;
  stack.rto = stack.first_probe = 300;
  stack.retries = dice.one_of({5, 3});
  return stack;
}

// docs/peers.md says where each habit was seen.
Stack draw_small_stack(Dice& dice) {
  enum Name : std::uint8_t { netx, micrium, cyclone, pico, free_rtos, uip, watt, mongoose, rfc };
  Stack stack = kBsd;
  stack.first_probe = 1000;
  switch (dice.one_of({netx, micrium, cyclone, pico, free_rtos, uip, watt, mongoose, rfc})) {
    case netx:
      stack.window_rule = WindowRule::any_acceptable;
      stack.probe = Probe::if_in_flight;
      stack.fin_rule = FinRule::ten_times;
      break;
    case micrium:
      stack.probe = Probe::empty_at_una;
      stack.first_probe = 300;
      break;
    case cyclone:
      stack.probe = Probe::old_and_empty;
      break;
    case pico:
      stack.window_rule = WindowRule::any;
      stack.probe = Probe::none;
      break;
    case free_rtos:
      stack.window_rule = WindowRule::any;
      stack.probe = Probe::none;
      stack.answers = Answers::keep_alives;
      stack.fin_rule = FinRule::on_every_ack;
      break;
    case uip:
      stack.answers = Answers::none;
      break;
    case watt:
      stack.answers = Answers::keep_alives;
      stack.fin_rule = FinRule::on_every_ack;
      stack.postpones_retries = stack.resets_after_gap = true;
      break;
    case mongoose:
      stack.answers = Answers::keep_alives;
      break;
    case rfc:
      stack.window_rule = WindowRule::in_sequence;
      break;
  }
  return stack;
}

}  // namespace

Stack draw_peer(Dice& dice, Time round_trip) {
  const auto kind = dice.between(0, 7);
  Stack stack = kind < 3    ? Stack{}
                : kind == 3 ? kBsd
                : kind < 6  ? draw_windows(dice)
                            : draw_small_stack(dice);
  if (dice.percent(60)) stack.scale = dice.one_of({0, 2, 7, 14});
  stack.sack = dice.percent(50);
  stack.timestamps = dice.percent(50);
  stack.nagle = dice.percent(50);
  stack.mss = dice.one_of({536, 1460});
  stack.burst = dice.one_of({1, 1, 8});
  stack.buffer =
      std::max(dice.one_of({2048, 8192, 0xffff, 1 << 20}), 2 << std::max(stack.scale, 0));
  stack.ack_delay = dice.one_of({0, 40, 200});
  stack.tick = dice.one_of({1, 1, 1, 10, 500});
  stack.rto += round_trip;
  if (dice.percent(30)) {
    stack.keep_alive = dice.one_of({1, 2, 10}) * kSecond + round_trip;
    stack.keep_alive_retries = dice.one_of({3, 1000});
    stack.keep_alive_garbage = stack.family == Family::bsd_like && dice.percent(70);
  }
  return stack;
}

Stack draw_kernel(Dice& dice, Time round_trip) {
  Stack stack{.undoes_by_echo = true, .acks_queue = true, .sack = true, .timestamps = true};
  stack.nagle = dice.percent(30);
  stack.burst = dice.one_of({1, 16});
  stack.buffer = dice.one_of({4096, 0xffff, 0xffff, 1 << 20});
  stack.ack_delay = dice.one_of({0, 40});
  stack.rto += round_trip;
  if (dice.percent(10)) stack.keep_alive = 5 * kSecond;
  stack.keep_alive_retries = 100;
  return stack;
}

}  // namespace holdfast::simulation
