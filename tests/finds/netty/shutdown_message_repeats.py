"""A handler that closes the server channel for an operator's message never commits that message,
so the next starts stop too.

The gateway is started up to 16 more times. With CONTROL=1 it is stopped by SIGTERM.
"""
from nrig import CONTROL, Java, ask_all, connect, need, run, say, tally

APP = """
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast(new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) {
        ChannelFuture written = context.writeAndFlush("ok\\n");
        if (line.equals("shutdown")) written.addListener(done -> context.channel().parent().close());
      }
    });
  }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    office, socks = connect(), [connect() for _ in range(5)]
    need(set(ask_all(socks, "echo")), {"ok"})
    if not CONTROL:
        say(office, "shutdown")
        java.wait("server closed")
    for stopped in range(16):
        java.stop()
        java.start()
        if not java.stops_itself():
            break
    return (
        stopped == 0,
        f"{stopped} later starts stopped themselves; terminals: {tally(ask_all(socks, 'echo', 3))}",
    )


run(case)
