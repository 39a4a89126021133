"""A restart writes a session's stored object into the program's own table of settings.

A terminal's session keeps the limit with which it began, from a map that main() reads. The limit is
lowered and the gateway restarted. The terminal then closes and dials again, and should get the new
limit. CONTROL=1 has it close before the restart.
"""
import socket
import time
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, ask, need, run

APP = """
  static class Terms implements Serializable { static final long serialVersionUID = 1; long limit; Terms(long limit) { this.limit = limit; } }
  static final Map<String, Terms> TERMS = new java.util.concurrent.ConcurrentHashMap<>();
  static Options options(Options options) {
    for (int i = 10; i < 13; i++) TERMS.put("t" + i, new Terms(flags.contains("lowered") ? 50 : 5000));
    return options;
  }
  static class Till extends SimpleChannelInboundHandler<String> {
    private final transient Map<String, Terms> table;
    @Kept Terms terms;
    Till(Map<String, Terms> table, String terminal) { this.table = table; terms = table.get(terminal); }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      context.writeAndFlush((Long.parseLong(line) <= terms.limit ? "approved" : "declined") + " under " + terms.limit + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast("till", new Till(TERMS, "t" + ((java.net.InetSocketAddress) pipeline.channel().remoteAddress()).getPort() % 100));
  }
"""


def case(host):
    java = Java(host, APP)
    java.start()

    def dial(base):
        return [socket.create_connection(("198.18.0.1", 7000), 30, ("198.18.0.2", base + i)) for i in range(10, 13)]

    socks = dial(20000)
    need([ask(each, "1000") for each in socks], ["approved under 5000"] * 3)
    if CONTROL:
        [each.close() for each in socks], time.sleep(1)
    java.stop()
    java.start("lowered")
    if not CONTROL:
        need([ask(each, "1000") for each in socks], ["approved under 5000"] * 3)
        [each.close() for each in socks], time.sleep(1)
    got = [ask(each, "1000") for each in dial(21000)]
    return got == ["declined under 50"] * 3, f"new connections under a limit of 50: {got}; {java.said()}"


run(case)
