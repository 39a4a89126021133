"""After a kill, a timer that has captured a kept object closes terminals that had signed on.

channelActive keeps a pending sign-on, and sets a time-out that captures it. The sign-on marks it as
done and clears the field. CONTROL=1 leaves the kill out, and KIND=stays does not clear the field.
"""
import sys
import time
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, ask_all, connect, need, run, tally

APP = """
  static class SignOn implements Serializable {
    static final long serialVersionUID = 1;
    boolean done;
  }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept SignOn pending;
    @Override public void channelActive(ChannelHandlerContext context) {
      SignOn mine = pending = new SignOn();
      context.executor().schedule(() -> { if (!mine.done) context.close(); }, 4, SECONDS);
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (line.equals("sign on")) {
        pending.done = true;
        if (!flags.contains("stays")) pending = null;
      }
      context.writeAndFlush(pending == null || pending.done ? "ok\\n" : "sign on first\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks = [connect() for _ in range(5)]
    need(ask_all(socks, "sign on"), ["ok"] * 5)
    time.sleep(5)
    need(ask_all(socks, "pay"), ["ok"] * 5)
    if not CONTROL:
        java.crash()
    need(ask_all(socks, "pay"), ["ok"] * 5)
    time.sleep(6)
    got = ask_all(socks, "pay")
    return got == ["ok"] * 5, f"terminals that had signed on: {tally(got)}; {java.said()}"


run(case)
