"""A kept attribute's key is in a static field, as the manual asks, and a restart is still refused.

KIND=source (the default): the program is run as `java App.java`, killed and started unchanged.
KIND=moved: the next release renames the class that has the keys. With CONTROL=1 the program is
compiled, and keeps that name.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, KIND, Java, ask_all, connect, need, run, tally

APP = """
  static class Keys { static final AttributeKey<Long> TOTAL = Declare.keptAttribute("total"); }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast("till", new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) {
        long total = Objects.requireNonNullElse(context.channel().attr(Keys.TOTAL).get(), 0L) + Long.parseLong(line);
        context.channel().attr(Keys.TOTAL).set(total);
        context.writeAndFlush("total " + total + "\\n");
      }
    });
  }
"""


def case(host):
    is_moved = KIND == "moved" and not CONTROL
    java = Java(host, APP, **({"next": APP.replace("Keys", "TillKeys")} if is_moved else {}))
    if KIND != "moved" and not CONTROL:
        start = host.start
        host.start = lambda name, *words: start(name, *[f"{host.tmp}/first/App.java" if each == "App" else each.removesuffix(f":{host.tmp}/first") for each in words])
    java.start()
    socks = [connect() for _ in range(5)]
    need(set(ask_all(socks, "300")), {"total 300"})
    java.crash(release="next" if is_moved else "first")
    got = ask_all(socks, "1", 10)
    return set(got) == {"total 301"}, f"five terminals were told total 300 and added 1: {tally(got)}; running: {java.runs()}; {java.said()}"


run(case)
