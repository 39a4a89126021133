"""A timer that an undone attempt has set is not undone, and closes a healthy session.

"pay" sets a deadline of 3 s in a transient field, and "confirm" cancels it. Five terminals pay
at once, so most steps lose a race for a shared row and run again. All confirm in time. With
CONTROL=1 they pay one after another.
"""
import time
from nrig import CONTROL, Java, ask_all, connect, need, run, tally

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    private transient Future<?> deadline;
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (line.equals("pay")) {
        long total = row("merchant");
        call(50);
        row("merchant", total + 100);
        deadline = context.executor().schedule(() -> context.close(), 3, SECONDS);
      } else if (line.equals("confirm")) {
        deadline.cancel(false);
      }
      context.writeAndFlush("ok\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks = [connect() for _ in range(5)]
    need(set(ask_all(socks, "echo")), {"ok"})
    for together in [[sock] for sock in socks] if CONTROL else [socks]:
        need(set(ask_all(together, "pay")), {"ok"})
        need(set(ask_all(together, "confirm")), {"ok"})
    time.sleep(4)
    got = ask_all(socks, "echo")
    return set(got) == {"ok"}, f"five terminals confirmed in time, and 4 s later: {tally(got)}"


run(case)
