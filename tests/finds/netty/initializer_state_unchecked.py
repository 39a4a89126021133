"""A handler that is an inner class of its ChannelInitializer may change that initializer's
fields. Nothing refuses or saves them.

The initializer has the map of pending requests, as many Netty gateways do. The issuer answers
after a kill. With KIND=kept the field is a @Kept count of receipts. CONTROL=1 leaves the kill
out. A refusal of the handler would keep the promise.
"""
import time
from nrig import CONTROL, Java, KIND, Upstream, ask_all, connect, line, need, run, say, tally, until

PENDING = """
  static class Gateway extends ChannelInitializer<Channel> {
    private final Map<String, Channel> pending = new HashMap<>();
    private int trace;
    @Override protected void initChannel(Channel channel) {
      lines(channel.pipeline()).addLast("switch", new SimpleChannelInboundHandler<String>() {
        @Override protected void channelRead0(ChannelHandlerContext context, String line) {
          if (CurrentStep.get().upstream() < 0) {
            pending.put("" + ++trace, context.channel());
            server.upstream(0).writeAndFlush(trace + " " + line + "\\n");
          } else {
            Channel terminal = pending.remove(line.split(" ")[0]);
            if (terminal != null) terminal.writeAndFlush(line.split(" ", 2)[1] + "\\n");
          }
        }
      });
    }
  }
  static ChannelHandler initializer() { return new Gateway(); }
"""
KEPT = """
  static class Session extends ChannelInitializer<Channel> {
    @Kept private long receipts;
    @Override protected void initChannel(Channel channel) {
      lines(channel.pipeline()).addLast("till", new SimpleChannelInboundHandler<String>() {
        @Override protected void channelRead0(ChannelHandlerContext context, String line) { context.writeAndFlush("receipt " + ++receipts + "\\n"); }
      });
    }
  }
  static void build(ChannelPipeline pipeline) { pipeline.addLast("session", new Session()); }
"""


def kept(host):
    java = Java(host, KEPT)
    java.start()
    socks = [connect() for _ in range(10)]
    if "receipt 1" not in ask_all(socks, "pay"):
        java.wait("Refusal")
        return True, java.said()
    need(set(ask_all(socks, "pay")), {"receipt 2"})
    if not CONTROL:
        java.crash()
    got = ask_all(socks, "pay")
    return set(got) == {"receipt 3"}, f"the third payment of ten terminals: {tally(got)}"


def pending(host):
    issuer, java = Upstream(), Java(host, PENDING, upstream=True)
    java.start()
    issuer.ready()
    if "Refusal" in host.log("app"):
        return True, java.said()
    socks = [connect() for _ in range(10)]
    for i, sock in enumerate(socks):
        if i == 5 and not CONTROL:
            java.crash()
        say(sock, f"card{i}")
        until(lambda: len(issuer.lines) > i, "the request")
    for request in list(issuer.lines):
        say(issuer.socks[-1], request + " approved")
    deadline = time.monotonic() + 5
    got = [line(sock, deadline - time.monotonic()) for sock in socks]
    fates = [
        "right" if each == f"card{i} approved" else each if each[0] == "<" else "another's approval"
        for i, each in enumerate(got)
    ]
    return set(fates) == {"right"}, f"the handler was accepted; ten terminals got: {tally(fates)}"


run(kept if KIND == "kept" else pending)
