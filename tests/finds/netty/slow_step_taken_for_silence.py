"""A terminal that waits for the reply of a slow step is closed as silent the moment that the
reply leaves.

ReadTimeoutHandler has 3 s, and a call in the step takes 4 s. The terminals send their
confirmation as soon as they have the reply. The disk does not stall. With CONTROL=1 the call
takes 1 s.
"""
from nrig import Java, ask_all, connect, need, run, tally

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (line.equals("pay")) call(flags.contains("control") ? 1000 : 4000);
      context.writeAndFlush(line.equals("pay") ? "approved\\n" : "done\\n");
    }
    @Override public void exceptionCaught(ChannelHandlerContext context, Throwable cause) { System.out.println(cause); context.close(); }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline.addLast(new ReadTimeoutHandler(3))).addLast(blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks = [connect() for _ in range(10)]
    need(set(ask_all(socks, "sign on")), {"done"})
    need(set(ask_all(socks, "pay")), {"approved"})
    got = ask_all(socks, "confirm")
    return (
        set(got) == {"done"},
        f"ten terminals confirmed at once: {tally(got)}; {host.log('app').count('ReadTimeoutException')} read time-outs",
    )


run(case)
