"""A repeating timer that cancels itself in a step which then loses a race never runs again, so
what its last run wrote is lost.

A timer from channelActive reminds a terminal to sign on. At its third run it stops itself,
counts the case in a shared row and closes. With CONTROL=1 each channel has its own row, so that
nobody races.
"""
import time
from nrig import Java, connect, line, run, tally

APP = """
  static class Till extends ChannelInboundHandlerAdapter {
    @Kept private int reminders;
    private transient Future<?> timer;
    @Override public void channelActive(ChannelHandlerContext context) {
      timer = context.executor().scheduleAtFixedRate(() -> {
        if (++reminders < 3) return;
        timer.cancel(false);
        String key = "expired" + (flags.contains("control") ? CurrentStep.get().connection() : 0);
        long count = row(key) + 1;
        call(100);
        row(key, count);
        context.writeAndFlush("expired\\n").addListener(ChannelFutureListener.CLOSE);
      }, 500, 500, MILLISECONDS);
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(blocking, "till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks, deadline = [connect() for _ in range(5)], time.monotonic() + 12
    got = [line(sock, deadline - time.monotonic()) for sock in socks]
    return (
        set(got) == {"expired"},
        f"five terminals whose time ran out after 1.5 s, after 12 s at most: {tally(got)}",
    )


run(case)
