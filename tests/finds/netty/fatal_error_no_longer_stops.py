"""A handler that cannot reach its database closes the server channel, which holds the sessions for a successor.

KIND=throw: it closes and rethrows. KIND=caught: the exception escapes, and exceptionCaught closes the server channel.
Five terminals pay while the database is down. It is then mended, and the gateway is started again if it has stopped.
Every payment must be booked and answered. With CONTROL=1 the database stays up.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, ask, ask_all, connect, line, need, run, say, sh, tally

APP = """
  static void book(String line) throws IOException {
    if (new File(flags.get(0) + ".down").exists()) throw new IOException("the database is down");
    row(line, 100);
  }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) throws IOException {
      Step step = CurrentStep.get();
      if (line.equals("count")) {
        context.writeAndFlush(step.rows("pay").size() + " " + step.rows("holdfast/undelivered/").size() + "\\n");
        return;
      }
      try {
        book(line);
      } catch (IOException fatal) {
        if (!flags.contains("caught")) context.channel().parent().close();
        throw fatal;
      }
      context.writeAndFlush("booked\\n");
    }
    @Override public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (flags.contains("caught")) context.channel().parent().close(); else context.fireExceptionCaught(cause);
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks = [connect() for _ in range(5)]
    need(set(ask_all(socks, "count")), {"0 0"})
    if not CONTROL:
        open(host.store + ".down", "w").close()
    for i, sock in enumerate(socks):
        say(sock, f"pay {i}")
    stopped = java.stops_itself(5)
    sh(f"rm -f {host.store}.down")
    if stopped:
        java.crash()
    got = [line(sock, 5) for sock in socks]
    booked, kept = ask(connect(), "count").split()
    return set(got) == {"booked"}, f"the gateway {'stopped' if stopped else 'did not stop'}; terminals: {tally(got)}; {booked} of 5 are booked, and {kept} kept as rows"


run(case)
