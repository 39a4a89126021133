"""A handler calls sync() on a write to a connection that has ended. The exception undoes its
work, and then the message vanishes: no row, no reset and no warning.

A terminal uploads five advices, which are acknowledged, and then reboots. The handler books each
in a row before it replies. With CONTROL=1 the handler wraps that exception in one of its own,
and the advices are kept as undelivered rows.
"""
import socket
import struct
from nrig import Java, ask, connect, need, run, say, unacknowledged, until

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) throws Exception {
      Step step = CurrentStep.get();
      if (line.equals("count")) {
        context.writeAndFlush(step.rows("advice").size() + " " + step.rows("holdfast/undelivered/").size() + "\\n");
        return;
      }
      call(300);
      row(line, 100);
      try {
        context.writeAndFlush("booked\\n").sync();
      } catch (Exception failure) {
        throw flags.contains("control") ? new IllegalStateException(failure) : failure;
      }
    }
    @Override public void channelInactive(ChannelHandlerContext context) { System.out.println("inactive"); }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    sock = connect()
    need(ask(sock, "count"), "0 0")
    say(sock, "\n".join(f"advice {i}" for i in range(5)))
    until(lambda: not unacknowledged(sock), "the acknowledgment")
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    sock.close()
    java.wait("inactive")
    booked, kept = map(int, ask(connect(), "count").split())
    return (
        booked + kept >= 5,
        f"of 5 acknowledged advices, {booked} are booked and {kept} are kept as rows; warnings: {java.said('WARNING.*')}",
    )


run(case)
