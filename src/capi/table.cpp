#include "capi/handles.hpp"
#include "capi/rows.hpp"

using namespace holdfast;
using namespace holdfast::capi;

namespace {

Table& table_of(holdfast_server* server) { return need(reinterpret_cast<Server*>(server)).table(); }

// What this thread's last call has lent.
thread_local std::forward_list<std::string> lent_bytes;
thread_local std::vector<holdfast_row> lent_rows;

ssize_t lend_copy(std::optional<std::string> value, const void** out) {
  lent_bytes.clear();
  return lend_value(value ? &lent_bytes.emplace_front(std::move(*value)) : nullptr, out);
}

}  // namespace

int holdfast_server_put(holdfast_server* server, const void* key, size_t key_size,
                        const void* value, size_t value_size, int64_t due_ms) {
  return guarded([&] {
    table_of(server).put(text_of(key, key_size), text_of(value, value_size), delay_of(due_ms));
  });
}

int holdfast_server_put_time_out(holdfast_server* server, const void* key, size_t key_size,
                                 const void* value, size_t value_size, uint64_t delay_ms) {
  return guarded([&] {
    table_of(server).put_time_out(text_of(key, key_size), text_of(value, value_size),
                                  time_out_of(delay_ms));
  });
}

ssize_t holdfast_server_get(holdfast_server* server, const void* key, size_t key_size,
                            const void** value) {
  return guarded([&] { return lend_copy(table_of(server).get(text_of(key, key_size)), value); });
}

ssize_t holdfast_server_take(holdfast_server* server, const void* key, size_t key_size,
                             const void** value) {
  return guarded([&] {
    need(value);
    return lend_copy(table_of(server).take(text_of(key, key_size)), value);
  });
}

ssize_t holdfast_server_rows(holdfast_server* server, const void* prefix, size_t prefix_size,
                             const holdfast_row** rows) {
  return holdfast_server_rows_from(server, prefix, prefix_size, nullptr, 0, SIZE_MAX, rows);
}

ssize_t holdfast_server_rows_from(holdfast_server* server, const void* prefix, size_t prefix_size,
                                  const void* start, size_t start_size, size_t limit,
                                  const holdfast_row** rows) {
  return guarded([&] {
    std::vector<Row> found =
        table_of(server).rows(text_of(prefix, prefix_size), text_of(start, start_size), limit);
    lent_bytes.clear();
    lent_rows = list_rows(std::move(found), lent_bytes);
    need(rows) = lent_rows.data();
    return std::ssize(lent_rows);
  });
}
