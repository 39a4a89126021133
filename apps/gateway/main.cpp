#include <fmt/format.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/descriptors.hpp"
#include "handler.hpp"

namespace {

void prepare_process() {
  std::signal(SIGPIPE, SIG_IGN);  // A closed log pipe must not end the workers.
  holdfast::use_hard_descriptor_limit();
  // Buffers of a megabyte come and go with each batch. Keep them, rather than fault them in anew.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);  // NOLINT(concurrency-mt-unsafe): no threads yet.
  mallopt(M_TRIM_THRESHOLD, 64 << 20);  // NOLINT(concurrency-mt-unsafe)
}

int report_dry_run(const holdfast::ServerOptions& options) {
  const holdfast::DryRun counts = holdfast::dry_run_serve(options);
  fmt::print("{} of {} sessions in {} stores could be resumed\n", counts.resumable, counts.sessions,
             counts.stores);
  return 0;
}

}  // namespace

int main(int argc, char** argv) try {
  holdfast::ServerOptions options;
  std::string listen;
  std::string directory;
  std::string store_key;
  std::vector<std::string> old_store_keys;
  holdfast::TlsOptions tls;
  unsigned workers = 1;
  std::size_t state_bytes = 8;

  CLI::App app("Holdfast's reference gateway. Resumes whatever it finds under DIR.");
  app.add_option("--listen", listen, "Address to serve")->required()->type_name("ADDR:PORT");
  app.add_option("--dir", directory, "Where everything is kept")->required()->type_name("DIR");
  auto* mirror =
      app.add_option("--mirror", options.mirror, "Keep the second copy here, and not inside DIR")
          ->type_name("DIR2");
  app.add_flag("--no-mirror", options.no_mirror, "Keep no second copy")->excludes(mirror);
  app.add_option("--workers", workers, "Worker processes")->capture_default_str();
  app.add_option("--state-bytes", state_bytes, "Each session's state, of which a request changes 8")
      ->capture_default_str()
      ->check(CLI::Range(std::size_t{8}, holdfast::Connection::kMaxState));
  app.add_option("--max-memory", options.max_memory, "What each worker's sessions may hold in all")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--hang-limit", options.hang_limit, "Replace a loop that stops for so long, or 0")
      ->type_name("MS");
  app.add_option("--order-limit", options.order_limit, "Wait so long for earlier input, or 0")
      ->type_name("MS");
  app.add_option("--batch-interval", options.batch_interval, "Gather a crowd's requests so long")
      ->type_name("MS");
  app.add_option("--balancer", options.balancers, "Read PROXY headers from this address or subnet")
      ->type_name("SUBNET");
  auto* key = app.add_option("--store-key", store_key, "Encrypt the store with these 32 raw bytes")
                  ->type_name("FILE");
  app.add_option("--old-store-key", old_store_keys, "Move the store from this key to --store-key")
      ->type_name("FILE")
      ->needs(key);
  app.add_flag("--encrypt-clear-store", options.encrypt_clear_store,
               "Give a store that has been used without a key its first")
      ->needs(key);
  auto* tls_cert = app.add_option("--tls-cert", tls.certificate, "Serve TLS with this PEM chain");
  auto* tls_key = app.add_option("--tls-key", tls.private_key, "Its private key, in PEM");
  tls_cert->type_name("FILE")->needs(tls_key)->needs(key);
  tls_key->type_name("FILE")->needs(tls_cert);
  app.add_option("--tls-client-ca", tls.authorities, "Require client certificates from these")
      ->type_name("FILE")
      ->check(CLI::ExistingPath)  // An empty name would turn the check of clients off.
      ->needs(tls_cert);
  app.add_option("--tls-policy", tls.policy, "tls13, modern (the default), cbc or legacy")
      ->type_name("NAME")
      ->needs(tls_cert);
  app.add_flag("--plain", options.plain, "Run without the shim: no session survives");
  app.add_flag("--accept-loss", options.accept_loss,
               "For one start: serve from a store that would be refused, such as an old copy");
  auto* standby =
      app.add_flag("--standby")->description("Start now, and serve when the gateway on DIR ends");
  auto* take_over =
      app.add_flag("--take-over")->description("Fence the gateway on DIR, and serve at once");
  auto* dry_run =
      app.add_flag("--dry-run")->description("Count the sessions that could be resumed, and exit");
  standby->excludes(take_over)->excludes(dry_run);
  take_over->excludes(dry_run);
  CLI11_PARSE(app, argc, argv);

  options.listen = holdfast::Address::parse(listen);
  options.directory = directory;
  if (*mirror && options.mirror.empty()) throw std::invalid_argument("--mirror needs a directory");
  if (*key) options.store_key = holdfast::Key::read(store_key);
  for (const std::string& file : old_store_keys) {
    options.old_store_keys.push_back(holdfast::Key::read(file));
  }
  if (*tls_cert) options.tls = holdfast::Tls::server(tls);
  if (*standby) options.if_taken = holdfast::IfTaken::stand_by;
  if (*take_over) options.if_taken = holdfast::IfTaken::take_over;
  prepare_process();
  return *dry_run ? report_dry_run(options)
                  : holdfast::serve(options, gateway::make_handler(state_bytes), workers);
} catch (const std::exception& error) {
  std::fprintf(stderr, "holdfast-gateway: %s\n", error.what());
  return 1;
}
