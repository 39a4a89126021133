#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "base/process_failure.hpp"
#include "server/event.hpp"
#include "store/lease.hpp"
#include "store/saved_session.hpp"

namespace holdfast::server {

// Finds the session whose callback takes the process down at every start, by the strikes of
// client/crash_watch.hpp. They are kept beside the store, since on_close can crash too, and a
// session that has ended has no version record.
class CrashGuard {
 public:
  enum Verdict : std::uint8_t {
    kInnocent,
    kPoisonous,
    kEvenOnClose,  // It took the process down once more after it was reset, and gets no callback.
  };

  // Blames the last death, if it was inside a callback. Make it on the thread that runs them.
  CrashGuard(store::CrashNotes& notes, std::span<const store::SavedSession> recovered);
  CrashGuard(const CrashGuard&) = delete;
  CrashGuard& operator=(const CrashGuard&) = delete;
  ~CrashGuard();

  // Runs a callback of that session or row. A ProcessFailure counts as a death inside it.
  template <typename Body>
  void watch(std::uint64_t session, Event event, Body body) {
    notes_.event = static_cast<std::uint32_t>(event);
    mark(session);
    try {
      body();
    } catch (const ProcessFailure&) {
      throw;
    } catch (...) {
      mark(0);
      throw;
    }
    mark(0);
  }
  // That callback has returned.
  void passed(std::uint64_t session, Event event);
  // It counts as innocent until its next death.
  void allow_one_more_try(std::uint64_t session);
  [[nodiscard]] Verdict verdict(const store::SavedSession& session) const {
    return verdict(session.id, session.input.begin());
  }
  [[nodiscard]] Verdict verdict(std::uint64_t session, std::uint64_t input_begin) const;

 private:
  void mark(std::uint64_t session) {
    // The fences keep the compiler from moving the callback's work across the mark.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    notes_.running.store(session, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  store::CrashNotes& notes_;
};

}  // namespace holdfast::server
