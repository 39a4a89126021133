"""Five terminals upload advices and reset while the gateway is away. The handler calls sync() on its replies.

The same release starts again, and must go on serving the five idle terminals. With CONTROL=1 the uploaders stay connected.
"""
import os
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, ask_all, connect, need, run, say, socket, struct, tally, unacknowledged, until

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) throws Exception {
      if (line.startsWith("advice") && new File(flags.get(0) + ".slow").exists()) call(60000);
      row(line, 100);
      context.writeAndFlush("ok\\n").sync();
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks, idle = [connect() for _ in range(5)], [connect() for _ in range(5)]
    need(set(ask_all(socks + idle, "echo")), {"ok"})
    open(host.store + ".slow", "w").close()
    for i, sock in enumerate(socks):
        say(sock, f"advice {i}")
    until(lambda: not any(map(unacknowledged, socks)), "the acknowledgments")
    host.kill("app")
    os.remove(host.store + ".slow")
    for sock in [] if CONTROL else socks:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        sock.close()
    java.start()
    stopped = java.stops_itself(6)
    got = ask_all(idle, "echo", 5)
    return not stopped and set(got) == {"ok"}, f"the gateway {'stopped' if stopped else 'went on'}; idle terminals: {tally(got)}; {java.said('pipelines failed.*')}"


run(case)
