"""A restart writes a session's stored object into a table of settings that a listener has captured.

A session keeps the terms with which it began. The limit is lowered and the gateway restarted, and
the table should then have the new limit. With CONTROL=1 the listener captures nothing.
With KIND=registry the table is one of open sessions, and should have the stored object.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, KIND, Java, ask, connect, need, run

APP = """
  static class Terms implements Serializable { static final long serialVersionUID = 1; long limit = flags.contains("lowered") ? 50 : 5000; }
  static final Map<String, Terms> TABLE = new java.util.concurrent.ConcurrentHashMap<>();
  static Options options(Options options) {
    if (!flags.contains("registry")) TABLE.put("till", new Terms());
    return options;
  }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept Terms terms = TABLE.computeIfAbsent("till", unused -> new Terms());
    @Override public void channelActive(ChannelHandlerContext context) {
      Map<String, Terms> table = %s;
      context.channel().closeFuture().addListener(closed -> System.out.println(table));
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      context.writeAndFlush("session " + terms.limit + ", table " + TABLE.get("till").limit + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""


def case(host):
    java = Java(host, APP % ("null" if CONTROL and not KIND else "TABLE"))
    java.start()
    sock = connect()
    need(ask(sock, "limits"), "session 5000, table 5000")
    java.crash("lowered")
    got = ask(sock, "limits")
    return got == f"session 5000, table {5000 if KIND else 50}", f"after the restart: {got}"


run(case)
