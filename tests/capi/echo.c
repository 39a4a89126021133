/* A line echo in C, by either route: capi-echo server|stream ADDRESS DIRECTORY [KEY [OLD_KEY...]]
 * The stream route serves one session, and its database is one file. */
#define _POSIX_C_SOURCE 200809L /* NOLINT */

#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "holdfast/holdfast.h"

static ssize_t must(ssize_t result) {
  if (result >= 0) return result;
  (void)fprintf(stderr, "%s\n", holdfast_last_message());
  _exit(1);
}

static size_t whole_lines(const char* bytes, size_t size) {
  while (size > 0 && bytes[size - 1] != '\n') --size;
  return size;
}

static ssize_t on_input(void* context, holdfast_conn* conn, const void* bytes, size_t size) {
  (void)context;
  size = whole_lines(bytes, size);
  const int sent = holdfast_conn_send(conn, bytes, size);
  return sent < 0 ? sent : (ssize_t)size;
}

static int serve(holdfast_options* options) {
  holdfast_handler* handler = NULL;
  must(holdfast_handler_new(NULL, on_input, &handler));
  const int status = (int)must(holdfast_serve(options, handler, 2));
  holdfast_handler_free(handler);
  return status;
}

static void wait_for(int fd) {
  struct pollfd readable = {.fd = fd, .events = POLLIN};
  poll(&readable, 1, 10);
}

static holdfast_stream* load(holdfast_owner* owner) {
  static char row[1 << 16];
  FILE* file = fopen("row", "rb");
  if (file == NULL) return NULL;
  holdfast_stream* stream = NULL;
  must(holdfast_stream_load(row, fread(row, 1, sizeof row, file), 0, 0, &stream));
  must(fclose(file));
  do {
    must(holdfast_stream_resume(owner, 1, &stream));
  } while (holdfast_stream_status(stream) == HOLDFAST_TRY_AGAIN);
  return stream;
}

static holdfast_stream* accept_one(holdfast_owner* owner, const char* address) {
  const int listener = (int)must(holdfast_owner_listen(owner, address));
  holdfast_session* session = NULL;
  while (must(holdfast_owner_accept(owner, listener, &session, 1)) == 0) wait_for(listener);
  holdfast_stream* stream = NULL;
  must(holdfast_stream_new(session, 0, 0, &stream));
  return stream;
}

/* A rename is as durable as a kill -9 needs. */
static void save(holdfast_stream* stream) {
  const void* row = NULL;
  uint64_t version = 0;
  const size_t size = (size_t)must(holdfast_stream_snapshot(stream, &row, &version));
  FILE* file = fopen("draft", "wb");
  if (file == NULL || fwrite(row, 1, size, file) != size) _exit(1);
  must(fclose(file));
  must(rename("draft", "row"));
  must(holdfast_stream_confirm(stream, version));
}

static int echo_one(holdfast_options* options, const char* address) {
  holdfast_owner* owner = NULL;
  must(holdfast_options_set_number(options, HOLDFAST_OPTION_STORE_ID, 1));
  must(holdfast_options_set_number(options, HOLDFAST_OPTION_IF_TAKEN, HOLDFAST_TAKE_OVER));
  must(holdfast_owner_open(options, &owner));
  holdfast_stream* stream = load(owner);
  must(holdfast_owner_finish_recovery(owner));
  if (stream == NULL) stream = accept_one(owner, address);
  while (holdfast_stream_status(stream) == 0) {
    wait_for(holdfast_stream_fd(stream));
    must(holdfast_stream_pump(stream));
    const void* input = NULL;
    const size_t size = (size_t)must(holdfast_stream_input(stream, &input));
    const size_t whole = whole_lines(input, size);
    if (whole > 0) must(holdfast_stream_send(stream, input, whole));
    must(holdfast_stream_consume(stream, whole));
    if (holdfast_stream_flags(stream) & HOLDFAST_INPUT_ENDED) holdfast_stream_end_output(stream);
    if (holdfast_stream_flags(stream) & HOLDFAST_STREAM_CHANGED) save(stream);
  }
  const int status = holdfast_stream_status(stream);
  puts(holdfast_status_message(status));
  holdfast_stream_free(stream);
  holdfast_owner_free(owner);
  return status == HOLDFAST_FINISHED ? 0 : 1;
}

int main(int argc, char** argv) {
  if (argc < 4 || chdir(argv[3]) < 0) return 2;
  holdfast_options* options = NULL;
  must(holdfast_options_new(&options));
  must(holdfast_options_set_text(options, HOLDFAST_OPTION_SERVICE, "gateway"));
  must(holdfast_options_set_text(options, HOLDFAST_OPTION_LISTEN, argv[2]));
  must(holdfast_options_set_text(options, HOLDFAST_OPTION_DIRECTORY, argv[3]));
  must(holdfast_options_set_number(options, HOLDFAST_OPTION_MAX_MEMORY, 1 << 18));
  /* Any further arguments are the store's key, and then its old keys. */
  for (int i = 4; i < argc; ++i) {
    must(holdfast_options_set_text(
        options, i == 4 ? HOLDFAST_OPTION_STORE_KEY : HOLDFAST_OPTION_OLD_STORE_KEY, argv[i]));
  }
  const int status = strcmp(argv[1], "server") == 0 ? serve(options) : echo_one(options, argv[2]);
  holdfast_options_free(options);
  return status;
}
