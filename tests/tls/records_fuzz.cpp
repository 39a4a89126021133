// A peer that has the keys sends any records, some of them spoiled. They must give the same result
// all at once as one by one with a restart between them, and only data that the peer has sent.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "states.hpp"
#include "tls/record_cipher.hpp"

using namespace holdfast;
using namespace holdfast::tls;

namespace {

void expect(bool holds) {
  if (!holds) std::abort();
}

struct Outcome {
  std::string data;
  std::string state;  // Empty after a failure.
  bool update_requested = false;

  friend bool operator==(const Outcome&, const Outcome&) = default;
};

// A ProcessFailure escapes, since no peer may cause one.
Outcome receive(State state, std::string_view wire, bool with_restarts) {
  const Role sender = state.sender;
  StreamWindow clear;
  Outcome outcome;
  state.save(outcome.state);
  try {
    for (std::size_t begin = 0, end = 0; end < wire.size() && !state.closed();) {
      end += with_restarts ? first_record(wire.substr(end)).size() : wire.size();
      const Decrypted found = decrypt(state, wire.substr(begin, end - begin), clear);
      begin += found.size;
      outcome.update_requested |= found.updates_requested > 0;
      outcome.state.clear();
      state.save(outcome.state);
      std::string_view saved = outcome.state;
      state = State::load(saved, sender);
    }
  } catch (const std::runtime_error&) {
    outcome = {};
  }
  outcome.data = clear.view();
  return outcome;
}

void send_from_any_state(std::string_view saved) {
  State state;
  try {
    state = State::load(saved, Role::server);
  } catch (const std::runtime_error&) {
    return;
  }
  if (state.closed() || state.sequence > UINT64_MAX - 10) return;
  const State start = state;
  StreamWindow records;
  encrypt(state, {"approved"}, records);
  expect(receive(start, records.view(), true).data == "approved");
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer names it.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* bytes, std::size_t size) {
  FuzzedDataProvider choose(bytes, size);
  const Role role = choose.ConsumeBool() ? Role::client : Role::server;
  const State start = state_for(choose.PickValueInArray(kKindsOfSuite), role);
  State sender = start;
  StreamWindow records;
  std::string said;
  while (choose.ConsumeBool()) {
    const auto type = ContentType{choose.ConsumeIntegralInRange<std::uint8_t>(20, 24)};
    std::string content = choose.ConsumeRandomLengthString(kLongestPlaintext + 1);
    if (type == ContentType::data) said += content;
    const bool padded = sender.tls13 && choose.ConsumeBool();
    if (padded) {
      content.append(1, static_cast<char>(type)).append(choose.ConsumeIntegral<std::uint8_t>(), 0);
    }
    RecordCipher(sender).seal({padded ? ContentType{} : type, content}, records);
    if (sender.tls13 && type == ContentType::handshake && choose.ConsumeBool()) {
      sender.update_secret();
    }
  }

  const auto spoiled = [&](std::string text) {
    const auto at = choose.ConsumeIntegralInRange<std::size_t>(0, text.size());
    const auto removed = choose.ConsumeIntegral<std::uint8_t>();
    return text.replace(at, removed, choose.ConsumeRandomLengthString());
  };
  std::string wire = spoiled(std::string(records.view()));
  wire.resize(whole_records(wire));
  const Outcome outcome = receive(start, wire, false);
  expect(said.starts_with(outcome.data));
  expect(outcome == receive(start, wire, true));

  std::string saved;
  start.save(saved);
  send_from_any_state(spoiled(saved));
  return 0;
}
