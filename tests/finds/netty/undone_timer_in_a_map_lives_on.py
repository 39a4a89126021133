"""A timer that an undone attempt has put into a transient map closes a healthy session.

"pay" sets a deadline of 3 s, and "confirm" cancels it. The first attempt at each step is undone,
as after a lost race. With CONTROL=1 none is.
"""
import sys
import time
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, ask, connect, need, run

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    private final transient Map<String, Future<?>> deadlines = new HashMap<>();
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (line.equals("pay")) deadlines.put("sale", context.executor().schedule(() -> context.close(), 3, SECONDS));
      if (line.equals("confirm")) deadlines.get("sale").cancel(false);
      context.writeAndFlush("ok\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(new Till()); }
"""


def case(host):
    Java(host, APP).start(jvm=() if CONTROL else ("-Dholdfast.rehearse=true",))
    sock = connect()
    need([ask(sock, "pay"), ask(sock, "confirm")], ["ok", "ok"])
    time.sleep(4)
    got = ask(sock, "echo")
    return got == "ok", f"the terminal confirmed in time, and 4 s later: {got}"


run(case)
