"""A handler that blocks for ever keeps its channel's read time-out of 2 s from coming.

The terminal gives up and says nothing more. With CONTROL=1 the handler returns.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, ask, connect, line, need, run, say

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (line.equals("block")) call(600_000);
      if (line.equals("echo")) context.writeAndFlush("ok\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(new ReadTimeoutHandler(2)).addLast(blocking, new Till()); }
"""


def case(host):
    Java(host, APP).start()
    sock = connect()
    need(ask(sock, "echo"), "ok")
    say(sock, "ignore" if CONTROL else "block")
    got = line(sock, 40)
    return got in ("<closed>", "<reset>"), f"within 40 s the silent terminal got {got}"


run(case)
