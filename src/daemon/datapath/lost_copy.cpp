#include "daemon/datapath/lost_copy.hpp"

#include <cstring>

#include "daemon/sys/secret.hpp"

namespace holdfast::daemon {
namespace {

using protocol::kBlockChunks;
using protocol::kChunkBytes;
using protocol::Offset;

static_assert(kChunkBytes <= protocol::kFetchBytes, "one call carries one chunk");

struct Buffers {
  std::array<std::byte, protocol::kBlockBytes> element;
  filter::Slot slot;
  std::array<control::FetchCall, protocol::kMaxFetches> calls;
};

// Packs bytes into calls.
class Depositor {
 public:
  explicit Depositor(control::CallSocket& calls) : calls_(calls) {
    if (!room_.is_locked()) fail("cannot lock the input copy in memory");
  }

  [[nodiscard]] std::span<std::byte> element() { return buffers_->element; }

  // Fills the element, if the chunk is in its slot.
  bool read_slot(const Map& slots, const filter::ChunkKey& key) {
    const u32 index = filter::slot_of(key);
    if (!slots.read(&index, &buffers_->slot) || !filter::holds(buffers_->slot, key)) return false;
    std::memcpy(buffers_->element.data(), buffers_->slot.bytes, kChunkBytes);
    return true;
  }

  // The element holds the session's input from `begin` on. Only that in [from, to) is wanted.
  void add(const protocol::Call& session, Offset begin, Offset from, Offset to) {
    for (Offset at = from; at < to; at += kChunkBytes) {
      auto& [call, bytes] = buffers_->calls.at(count_++);
      const auto length = static_cast<u32>(std::min<Offset>(to - at, kChunkBytes));
      call = {.flow = session.flow, .id = session.id, .input = at, .length = length};
      std::memcpy(bytes.data(), &buffers_->element.at(at - begin), length);
      if (count_ == buffers_->calls.size()) flush();
    }
  }

  // Whatever the filter does not take, the peer sends again.
  void flush() {
    calls_.call(protocol::Op::deposit, std::span(buffers_->calls).first(std::exchange(count_, 0)));
  }

 private:
  control::CallSocket& calls_;
  SecretBuffer room_{sizeof(Buffers)};
  Buffers* buffers_ = reinterpret_cast<Buffers*>(room_.data());
  std::size_t count_ = 0;
};

}  // namespace

LostCopy::LostCopy(const Tables& lost)
    : slots_(lost["hf_slots"]), chunks_(lost["hf_chunks"]), blocks_(lost["hf_blocks"]) {
  lost["hf_copies"].for_each<u64, protocol::Copy>(
      [&](u64 id, const protocol::Copy& copy) { copies_[id] = copy; });
}

void LostCopy::deposit(std::span<const control::DetailedCall> refills,
                       control::CallSocket& calls) const {
  std::optional<Depositor> depositor;
  for (const auto& [call, detail] : refills) {
    const auto found = copies_.find(call.id);
    if (found == copies_.end() || found->second.end <= call.input) continue;
    // A last run of the old filter may be erasing a chunk.
    std::call_once(is_still_, wait_for_running_programs);
    if (!depositor) depositor.emplace(calls);
    const protocol::Copy& copy = found->second;
    filter::ChunkKey key{call.id, copy.first};
    for (Offset begin = copy.begin; begin < copy.end;) {
      const bool is_block =
          key.number % kBlockChunks == 0 && blocks_.read(&key, depositor->element().data());
      const bool is_there = is_block || depositor->read_slot(slots_, key) ||
                            chunks_.read(&key, depositor->element().data());
      const u32 count = is_block ? kBlockChunks : 1;
      const Offset end = std::min(begin + (Offset{count} * kChunkBytes), copy.end);
      if (is_there) depositor->add(call, begin, std::max(begin, call.input), end);
      key.number = static_cast<u32>(key.number + count);
      begin = end;
    }
  }
  if (depositor) depositor->flush();
}

}  // namespace holdfast::daemon
