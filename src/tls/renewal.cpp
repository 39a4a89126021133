#include "tls/renewal.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "tls/config.hpp"

namespace holdfast::tls {

Tls Renewal::of(const Tls& old, const std::function<void(std::string_view)>& complain) {
  const ExitGate gate;
  const Role role = old.config()->role();
  const TlsOptions& options = old.config()->options();
  std::shared_ptr<const Config> config = old.config();
  const auto renew = [&](std::initializer_list<std::filesystem::path> paths) {
    Files files = config->files();
    bool changed = false;
    for (const std::filesystem::path& path : paths) changed |= files.renew(path);
    if (changed) config = std::make_shared<const Config>(role, options, std::move(files));
  };
  try {
    renew({options.certificate, options.private_key});
  } catch (const std::invalid_argument& error) {
    complain(fmt::format("{}. The earlier certificate stays in use", error.what()));
  }
  try {
    renew({options.authorities});
  } catch (const std::invalid_argument& error) {
    complain(fmt::format("{}. Every handshake is refused until a restart", error.what()));
    config = std::make_shared<const Config>(role, options, config->files(), error.what());
  }
  if (!config->doubt().empty()) {
    complain(fmt::format("TLS: in {}, {}. The peers of any such authority are refused until then",
                         options.authorities.string(), config->doubt()));
  }
  return Tls(config);
}

}  // namespace holdfast::tls
