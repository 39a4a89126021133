"""A shutdown message closes the server channel and shuts the event loop down, as Netty programs do. It must not stop the next start.

With CONTROL=1 it only closes the server channel.
"""
import sys
sys.dont_write_bytecode = True
from nrig import Java, ask, connect, need, run, say

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) throws Exception {
      context.writeAndFlush("ok\\n");
      if (!line.equals("shutdown")) return;
      System.out.println("asked to stop");
      server.close().sync();
      if (!flags.contains("control")) loop.shutdownGracefully();
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    sock = connect()
    need(ask(sock, "echo"), "ok")
    say(sock, "shutdown")
    stops = 0
    while stops < 4 and java.stops_itself(6):
        stops += 1
        java.crash()
    return stops == 1, f"one message stopped the gateway {stops} times (the script ends at 4)"


run(case)
