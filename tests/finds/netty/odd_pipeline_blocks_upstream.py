"""An upgrade changes a constant of a handler that only one terminal has, and the issuer then answers that terminal.

Five other terminals pay through the same issuer, and must be answered within WAIT seconds (20).
ODD sets how many terminals have that handler. With CONTROL=1 the new release keeps the constant.
"""
import os
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask_all, connect, line, need, run, say, tally, time, until

ODD, WAIT = int(os.environ.get("ODD", 1)), float(os.environ.get("WAIT", 20))
APP = """
  static class Batch extends ChannelInboundHandlerAdapter {
    private final int limit;
    Batch() { limit = LIMIT; }
  }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      long connection = ((HoldfastChannel) context.channel()).connection();
      if (line.equals("batch")) { context.pipeline().addBefore("till", "batch", new Batch()); row("batch " + connection, 1); }
      server.upstream(0).writeAndFlush(line + " " + connection + "\\n");
    }
  }
  static class Issuer extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      HoldfastChannel terminal = server.channel(Long.parseLong(line.split(" ")[1]));
      if (terminal != null) terminal.writeAndFlush("ok\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    HoldfastChannel channel = (HoldfastChannel) pipeline.channel();
    lines(pipeline).addLast("till", channel.upstream() < 0 ? new Till() : new Issuer());
    if (row("batch " + channel.connection()) != 0) pipeline.addBefore("till", "batch", new Batch());
  }
"""


def case(host):
    issuer = Upstream(lambda text: None if text.startswith("batch") else text)
    java = Java(host, APP.replace("LIMIT", "100"), upstream=True, second=APP.replace("LIMIT", "100" if CONTROL else "200"))
    java.start()
    issuer.ready()
    odd, socks = [connect() for _ in range(ODD)], [connect() for _ in range(5)]
    need(set(ask_all(socks, "pay")), {"ok"})
    for sock in odd:
        say(sock, "batch")
    until(lambda: len(issuer.lines) == 5 + ODD, "the batches")
    java.stop()
    for text in issuer.lines[5:]:
        say(issuer.socks[0], text)
    java.start(release="second")
    if ODD > 3 and java.stops_itself(5):
        java.crash(release="second")  # As its unit does.
    start = time.monotonic()
    got = ask_all(socks, "pay", WAIT)
    took = time.monotonic() - start
    return set(got) == {"ok"}, f"five other terminals after {took:.1f} s: {tally(got)}; the odd one: {line(odd[0], 0.1)}"


run(case)
