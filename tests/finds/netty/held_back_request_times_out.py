"""A read time-out closes terminals whose first request has long arrived, and which the library
itself leaves unread behind others from the same address.

Ten terminals of one branch connect together and sign on at once. Each sign-on takes 1 s, and
ReadTimeoutHandler has 3 s. With CONTROL=1 each has its own address.
"""
import socket
import time
from nrig import ADDRESS, CONTROL, Java, line, run, say, sh, tally

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) { call(1000); context.writeAndFlush("welcome\\n"); }
    @Override public void exceptionCaught(ChannelHandlerContext context, Throwable cause) { context.close(); }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline.addLast(new ReadTimeoutHandler(3))).addLast(blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    for i in range(10):
        sh(f"ip addr add 198.18.0.{10 + i}/24 dev wire")
    socks = []
    for i in range(10):
        socks.append(socket.create_connection(ADDRESS, 10, (f"198.18.0.{10 + i * CONTROL}", 0)))
        say(socks[-1], "sign on")
        time.sleep(0.02)
    got = [line(sock) for sock in socks]
    return set(got) == {"welcome"}, f"ten terminals that signed on as they connected: {tally(got)}"


run(case)
