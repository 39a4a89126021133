#include "daemon/sys/bpf.hpp"

#include "base/check.hpp"
#include "daemon/sys/secret.hpp"

namespace holdfast::daemon {
namespace {

constexpr u32 kBatch = 1024;

// The kernel refuses a description whose padding is not zero, which `{}` does not see to.
template <typename Info>
void read_info(int fd, Info& info, std::span<u32> map_ids = {}) {
  std::memset(&info, 0, sizeof info);
  if constexpr (std::is_same_v<Info, bpf_prog_info>) {
    info.nr_map_ids = map_ids.size();
    info.map_ids = reinterpret_cast<std::uintptr_t>(map_ids.data());
  }
  u32 size = sizeof info;
  check(bpf_obj_get_info_by_fd(fd, &info, &size), "reading a BPF object's description");
}

}  // namespace

Map::Map(UniqueFd fd) : fd_(std::move(fd)) { read_info(fd_.get(), info_); }

Map Map::create(bpf_map_type type, const char* name, u32 key_size, u32 value_size, u32 entries,
                int inner_map, u32 flags) {
  bpf_map_create_opts options;
  std::memset(&options, 0, sizeof options);  // libbpf wants the padding zero too.
  options.sz = sizeof options;
  options.inner_map_fd = inner_map;
  options.map_flags = flags;
  return Map(UniqueFd(check(bpf_map_create(type, name, key_size, value_size, entries, &options),
                            "creating the map {}", name)));
}

void Map::expect_sizes(std::size_t key, std::size_t value) const {
  if (key != info_.key_size || value != info_.value_size) {
    fail("the map {} has {}-byte keys and {}-byte values, not {} and {}", name(), info_.key_size,
         info_.value_size, key, value);
  }
}

bool Map::read(const void* key, void* value, u64 flags) const {
  const int result = bpf_map_lookup_elem_flags(fd(), key, value, flags);
  return result != -ENOENT && check(result, "reading {}", name()) == 0;
}

void Map::write(const void* key, const void* value) const {
  check(bpf_map_update_elem(fd(), key, value, BPF_ANY), "writing {}", name());
}

void Map::write_batch(const void* keys, const void* values, u32 count) const {
  check(bpf_map_update_batch(fd(), keys, values, &count, nullptr), "filling {}", name());
}

// The values may be the peers' input.
void Map::scan(const BatchVisitor& visit, u64 flags) const {
  constexpr u32 kBatchBytes = 1 << 20;
  const u32 batch = std::min({kBatch, kBatchBytes / info_.value_size, info_.max_entries});
  std::vector<std::byte> keys(std::size_t{batch} * info_.key_size);
  const SecretBuffer values(std::size_t{batch} * info_.value_size);
  std::vector<std::byte> place(std::max<std::size_t>(info_.key_size, sizeof(u64)));
  const bpf_map_batch_opts options{sizeof options, flags, 0};
  for (void* from = nullptr;; from = place.data()) {
    u32 count = batch;
    const int result = bpf_map_lookup_batch(fd(), from, place.data(), keys.data(), values.data(),
                                            &count, &options);
    if (result != -ENOENT) check(result, "scanning {}", name());
    if (count > 0) visit(keys.data(), values.data(), count);
    if (result == -ENOENT) return;
  }
}

Program::Program(UniqueFd fd) : fd_(std::move(fd)) { read_info(fd_.get(), info_); }

std::optional<Program> Program::by_id(u32 id) {
  const int fd = bpf_prog_get_fd_by_id(id);
  if (fd == -ENOENT) return std::nullopt;
  return Program(UniqueFd(check(fd, "opening BPF program {}", id)));
}

std::vector<Map> Program::maps() const {
  std::vector<u32> ids(info_.nr_map_ids);
  bpf_prog_info listing{};
  read_info(fd(), listing, ids);
  std::vector<Map> maps;
  maps.reserve(ids.size());
  for (const u32 id : ids) {
    maps.emplace_back(UniqueFd(check(bpf_map_get_fd_by_id(id), "opening BPF map {}", id)));
  }
  return maps;
}

// The kernel waits for exactly this after any update of a map of maps.
void wait_for_running_programs() {
  const Map inner = Map::create(BPF_MAP_TYPE_ARRAY, "hf_wait", 4, 4, 1);
  Map::create(BPF_MAP_TYPE_ARRAY_OF_MAPS, "hf_wait", 4, 4, 1, inner.fd()).put(u32{0}, inner.fd());
}

}  // namespace holdfast::daemon
