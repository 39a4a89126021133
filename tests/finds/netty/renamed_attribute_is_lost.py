"""A release that no longer has a stored kept attribute serves on without it. One that lacks a
stored field stops, with the sessions held.

The next release renames the attribute that has each terminal's total. If it stops, the operator
rolls back. CONTROL=1 keeps the name.
"""
import time
from nrig import CONTROL, Java, ask_all, connect, need, run, tally

APP = """
  static final AttributeKey<Long> TOTAL = Declare.keptAttribute("total");
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast("till", new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) {
        long total = Objects.requireNonNullElse(context.channel().attr(TOTAL).get(), 0L) + Long.parseLong(line);
        context.channel().attr(TOTAL).set(total);
        context.writeAndFlush("total " + total + "\\n");
      }
    });
  }
"""


def case(host):
    java = Java(host, APP, next=APP if CONTROL else APP.replace('("total")', '("till.total")'))
    java.start()
    socks = [connect() for _ in range(5)]
    need(set(ask_all(socks, "300")), {"total 300"})
    java.stop()
    java.start(release="next")
    time.sleep(4)
    if host.log("app").rsplit("started\n", 1)[1].count("server closed"):
        java.stop()
        java.start()
    got = ask_all(socks, "1")
    return (
        set(got) == {"total 301"},
        f"five terminals were told total 300 and added 1: {tally(got)}; {java.said()}",
    )


run(case)
