#include "cli/serve_options.h"

#include "base/quantities.h"
#include "bench/rig.h"
#include "cli/options.h"

namespace varve {
namespace {

// The cache makes its index at the start, in proportion to its size. A size that is only somewhat
// too large does no harm until it fills, so one file can serve unequal machines.
std::string FitsTheMachine(const std::string& text) {
  const Result<uint64_t> bytes = ParseSize(text);
  const uint64_t memory = bench::MachineMemoryBytes();
  if (!bytes.ok() || *bytes <= 8 * memory) return "";
  return fmt::format("{} is over 8 times this machine's {} of memory", text, FormatSize(memory));
}

void AddTlsOptions(CLI::App& command, TlsOptions& tls) {
  const auto add = [&command](const char* flag, std::string& file, const char* help) {
    return FromEnvironment(command.add_option(flag, file, help))->type_name("FILE");
  };
  CLI::Option* certificate = add("--tls-cert", tls.certificate_file,
                                 "A PEM certificate: use TLS with clients, as with peers");
  CLI::Option* key = add("--tls-key", tls.key_file, "The certificate's private key");
  add("--tls-ca", tls.authority_file, "Who signs the other nodes' certificates")
      ->needs(certificate);
  certificate->needs(key);
  key->needs(certificate);
}

}  // namespace

void AddCommonServeOptions(CLI::App& command, ServeOptions& options) {
  const auto add = [&command](const char* flag, auto& value, const char* help) {
    return FromEnvironment(command.add_option(flag, value, help))->capture_default_str();
  };
  add("--advertise", options.advertise, "The host at which others reach this node")
      ->type_name("HOST");
  add("--threads", options.threads, "Threads that serve clients")
      ->check(CLI::Range(1, 256).description(""))
      ->type_name("N");
  add("--fan-out", options.fan_out, "The most followers that a leader sends records to itself")
      ->check(CLI::Range(1, 1000).description(""))
      ->type_name("N");
  FromEnvironment(AddSize(command, "--cache-memory", options.cache.memory_bytes,
                          "Memory for cached checkpoints and values"))
      ->check(FitsTheMachine);
  FromEnvironment(AddSize(command, "--cache-disk", options.cache.disk_bytes,
                          "Disk for the same, or 0 for no disk cache"));
  AddSecretOption(command, "--password-file", options.secrets.password,
                  "A file that holds the clients' password");
  AddTlsOptions(command, options.tls);
  add("--max-connections", options.server.max_connections, "Clients beyond this are refused")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->type_name("N");
  FromEnvironment(AddSize(command, "--client-buffers", options.server.buffer_bytes,
                          "Memory for all clients' requests and unread replies"));
  FromEnvironment(AddDuration(command, "--store-delay", options.store.delay,
                              "Added to each store request, to try out a distant store"));
  FromEnvironment(AddDuration(command, "--store-tail", options.store.tail,
                              "Makes that delay a median, and this its 99th percentile"));
  FromEnvironment(
      command.add_flag("--trust-clock", options.trust_clock,
                       "This machine is never frozen with its clock: save reads a round trip"));
  FromEnvironment(command.add_flag("--trust-host-clock", options.trust_host_clock,
                                   "The same of its hypervisor, whose clock it reads"));
  add("--log-level", options.log_level, "The least that is logged")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}))
      ->type_name("LEVEL");
}

}  // namespace varve
