// A session inside TLS. The handler hears nothing of it until its handshake is complete.
#include "server/link.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;

// Anyone who can connect can cause one.
constexpr auto kBetweenComplaints = 1s;

// It is apart from the state, so that 0.4.0 can continue the session and keep the section
// unchanged.
constexpr std::uint32_t kCertificateSection = store::kTlsSection + 1;

std::string_view section_of(const store::SavedSession& saved, std::uint32_t tag) {
  const auto found = saved.extras.find(tag);
  return found != saved.extras.end() ? std::string_view(found->second) : std::string_view();
}

}  // namespace

tls::SavedChannel tls_state_of(const store::SavedSession& saved) {
  return {section_of(saved, store::kTlsSection), section_of(saved, kCertificateSection)};
}

std::optional<ClientCertificate> Link::client_certificate() const {
  return core_.client_certificate();
}

const Tls* Link::tls_to_begin() const {
  const ServerOptions& options = context_.options;
  if (!outbound_) return options.tls ? &*options.tls : nullptr;
  const auto found = options.upstream_tls.find(peer());
  return found != options.upstream_tls.end() ? &found->second : nullptr;
}

void Link::seal() {
  core_.seal();
  note_room();  // Records are longer than their clear text.
  core_.drop_input_before(core_.now().consumed);
  core_.save_tls(saved_.extras[store::kTlsSection]);
  if (const std::string& certificate = core_.certificate_to_save(); !certificate.empty()) {
    saved_.extras.try_emplace(kCertificateSection, certificate);
  }
  saved_.extras_changed = true;
  listed_ &= ~kUnsealed;  // Last, since the list is being walked.
}

void Link::log_tls_failure() {
  // A balancer's health check connects and says nothing.
  const bool silent = !outbound_ && saved_.input.end() == 0;
  if (core_.error() != Errc::tls_failed && core_.error() != Errc::tls_unfinished) return;
  if (silent || context_.now < context_.next_tls_complaint) return;
  context_.next_tls_complaint = context_.now + kBetweenComplaints;
  context_.log(
      "resetting {}: TLS failed: {}", peer().to_string(),
      core_.tls_failure().empty() ? "the handshake was not completed" : core_.tls_failure());
}

}  // namespace holdfast::server
