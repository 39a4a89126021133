"""The flags of Netty's idle and time-out handlers are not set back when a timer's step loses a
race.

The handler sends an echo test at the first idle event, and closes at a later one. The echo's
number is from a shared row. A step that runs again gets the event as a later one, so a healthy
terminal is closed untested. With KIND=timeout, ReadTimeoutHandler believes that it has closed,
and a dead terminal stays for ever. With CONTROL=1 each channel has its own row, so that nobody
races.
"""
import time
from nrig import Java, KIND, connect, line, run, tally

APP = """
  static long next() {
    String key = "trace" + (flags.contains("control") ? CurrentStep.get().connection() : 0);
    long number = row(key) + 1;
    call(100);
    row(key, number);
    return number;
  }
  static class Till extends ChannelInboundHandlerAdapter {
    @Override public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (((IdleStateEvent) event).isFirst()) context.writeAndFlush("echo " + next() + "\\n"); else context.close();
    }
    @Override public void exceptionCaught(ChannelHandlerContext context, Throwable cause) { next(); }
  }
  static void build(ChannelPipeline pipeline) {
    pipeline.addLast(flags.contains("timeout") ? new ReadTimeoutHandler(2) : new IdleStateHandler(2, 0, 0));
    lines(pipeline).addLast(blocking, "till", new Till());
  }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks, deadline = [connect() for _ in range(5)], time.monotonic() + 15
    got = [line(sock, deadline - time.monotonic()).split()[0] for sock in socks]
    return (
        set(got) == {"<closed>" if KIND == "timeout" else "echo"},
        f"what five quiet terminals got first, within 15 s: {tally(got)}",
    )


run(case)
