// What a journal needs from outside its store. The daemon provides it, or a simulation does.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "holdfast/store_marks.hpp"
#include "host/boot.hpp"
#include "recovery/admission.hpp"
#include "store/store.hpp"

namespace holdfast::host {

class Registry {
 public:
  struct Admitted {
    recovery::Admission admission;
    recovery::Copy copy;
    // A plain server has opened a protected store. The marks are its former service's.
    bool leaves_service = false;
  };

  virtual ~Registry() = default;

  [[nodiscard]] virtual Boot boot() const = 0;
  [[nodiscard]] virtual std::uint64_t time_of_day_us() const = 0;

  // What the copies are assessed by.
  [[nodiscard]] virtual recovery::Admission admission() const = 0;
  // As that of store::Gate.
  virtual Admitted admit(const store::Recovered& found) = 0;
  virtual void store_is_open(store::Store& store, const store::Recovered& found) = 0;

  [[nodiscard]] virtual std::uint64_t mark(Mark kind) = 0;
  virtual void set_mark(Mark kind, std::uint64_t value) = 0;
  [[nodiscard]] virtual bool swap_mark(Mark kind, std::uint64_t from, std::uint64_t to) = 0;
  // Throws store::Fenced if a successor has the sessions. It asks the table if `in_doubt`, and
  // otherwise goes by what it has heard.
  virtual void check_fence(bool in_doubt) = 0;
  // The marks have that position now, and nothing of its batch has been released.
  virtual void batch_is_durable(std::uint64_t position) = 0;

  // False if the session's is damaged.
  [[nodiscard]] virtual bool has_ticket(const store::SavedSession& session) const = 0;
  virtual void reset(const store::SavedSession& session) = 0;
  // As StoreMarks::reset_missing().
  virtual std::size_t reset_missing(const std::function<bool(std::uint64_t)>& is_stored) = 0;
};

}  // namespace holdfast::host
