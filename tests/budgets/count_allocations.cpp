// Preloaded into a gateway. It counts the allocations of all its processes in the first eight bytes
// of the file that ALLOCATIONS names.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstdlib>

// NOLINTBEGIN(*-reserved-identifier, cert-dcl*, readability-i*): the names are libc's.
extern "C" void* __libc_malloc(std::size_t size);

namespace {

std::uint64_t* count = nullptr;

[[gnu::constructor]] void map_count() {
  const int fd = open(secure_getenv("ALLOCATIONS"), O_RDWR | O_CLOEXEC);
  void* const page = mmap(nullptr, sizeof *count, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (page == MAP_FAILED) std::abort();
  close(fd);
  count = static_cast<std::uint64_t*>(page);
}

}  // namespace

extern "C" void* malloc(std::size_t size) noexcept {
  if (count != nullptr) std::atomic_ref(*count).fetch_add(1, std::memory_order_relaxed);
  return __libc_malloc(size);
}
// NOLINTEND(*-reserved-identifier, cert-dcl*, readability-i*)
