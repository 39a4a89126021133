// For payment_precedes_sign_on.py. Arguments: address, directory, issuer, and "careful" or
// "trusting".
#include <holdfast/server.hpp>
#include <thread>

using namespace holdfast;
using namespace std::literals;

int main(int, char** arguments) {
  const bool careful = arguments[4] == "careful"sv;
  std::uint64_t signed_on = 0;
  Handler handler;
  handler.on_message = [](Connection&, const Frame&) {};
  handler.on_open = [&](Connection& peer) {
    if (!peer.outbound()) return;
    peer.send("sign-on\n");
    signed_on = peer.id();
  };
  Server server({.listen = Address::parse(arguments[1]),
                 .directory = arguments[2],
                 .upstreams = {Address::parse(arguments[3])},
                 .framing = Framing::delimiter("\n"),
                 .longest_retry = 250ms},
                handler);
  const auto advise = [&] {
    Connection* const issuer = server.upstream();
    if (issuer != nullptr && (!careful || issuer->id() == signed_on)) issuer->send("advice\n");
  };
  std::jthread poster([&](std::stop_token stop) {
    for (int count = 0; count < 500'000 && !stop.stop_requested(); ++count) {
      server.post(advise);
      std::this_thread::sleep_for(200us);
    }
  });
  server.run();
}
