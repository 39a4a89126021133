// All that the engine needs from a store.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "holdfast/record.hpp"
#include "ports/time.hpp"
#include "store/saved_session.hpp"

namespace holdfast::ports {

// Which of a session's events are done. A message stays in the session's input until it is.
struct Progress {
  static constexpr std::uint64_t kAll = UINT64_MAX;
  struct Message {
    std::uint32_t size = 0;
    bool done = false;
  };

  std::uint64_t settled = 0;         // So many messages are done, and have left the input.
  std::vector<Message> ahead;        // Those that follow, as far as the last that is done.
  std::uint64_t last_wanted = kAll;  // A close has dropped the messages after this one.
  Time waiting_since = kNever;       // When the input's first message arrived.
  Time timer = kNever;
  bool opened = false;
  bool end_handled = false;
  bool aborted = false;
  bool stale = false;  // It was found in an old copy, and its version record has not admitted it.
};

struct StoredSession {
  store::SavedSession streams;
  Progress progress;
};

// A row is never changed, but replaced by one with another id.
struct StoredRow {
  std::uint64_t id = 0;
  std::string key;
  std::string value;
  Time due = kNever;
  bool stale = false;
};

// What an admitted store held. Its times have been moved to this boot's clock.
struct Loaded {
  std::vector<std::unique_ptr<StoredSession>> sessions;
  std::vector<StoredRow> rows;
  bool stale = false;             // It is an old copy, whose loss an operator has accepted.
  std::uint64_t next_row_id = 0;  // No copy of the store has used this or a higher one.
};

// A batch has every change since the last, and survives a crash whole or not at all.
class Journal {
 public:
  virtual ~Journal() = default;

  // The next batch saves the session as it is then. It stays where it is until forget().
  virtual void changed(StoredSession& session) = 0;
  virtual void forget(StoredSession& session) = 0;
  virtual void put(const StoredRow& row) = 0;
  virtual void erase(const StoredRow& row) = 0;

  virtual void append_record(std::uint64_t session, std::string_view bytes) = 0;
  // Some of the oldest durable records, valid until the next call of any kind.
  virtual std::span<const Record> records() = 0;
  // If their reader changed anything, the release must not be durable ahead of the next batch.
  virtual void release_records(std::size_t count, bool with_effects) = 0;

  // When start_batch() has something to write. Never while a batch is in flight.
  [[nodiscard]] virtual Time due() const = 0;
  virtual void start_batch(Time now) = 0;
  // True once for each batch, when it is durable. Throws if the store has failed or is fenced.
  virtual bool finish_batch() = 0;
};

}  // namespace holdfast::ports
