// Finds and loads the optional module.
#include <dlfcn.h>

#include <stdexcept>

#include "tls/engine.hpp"
#include "tls/exit_gate.hpp"

namespace holdfast {
namespace {

// It lies beside libholdfast.
std::filesystem::path module_path() {
  Dl_info self{};
  dladdr(reinterpret_cast<const void*>(&Tls::server), &self);
  return std::filesystem::path(self.dli_fname).replace_filename(HOLDFAST_TLS_MODULE);
}

const tls::Engine& load_engine() {
  void* const module = dlopen(module_path().c_str(), RTLD_NOW | RTLD_LOCAL | RTLD_NODELETE);
  void* const entry = module != nullptr ? dlsym(module, "holdfast_tls_engine") : nullptr;
  if (entry == nullptr) {
    throw std::runtime_error(std::string("TLS needs Holdfast's optional s2n-tls module: ") +
                             dlerror());
  }
  const tls::Engine& engine = *reinterpret_cast<decltype(&holdfast_tls_engine)>(entry)();
  tls::ExitGate::close_at_exit();
  return engine;
}

}  // namespace

const tls::Engine& tls::engine() {
  static const Engine& loaded = load_engine();
  return loaded;
}

bool tls::is_installed() { return exists(module_path()); }

}  // namespace holdfast
