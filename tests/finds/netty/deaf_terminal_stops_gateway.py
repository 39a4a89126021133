"""One terminal that stops reading stops the whole gateway, and the next starts too.

The upstream's tables are pushed to each channel that isWritable(), as Netty advises, but that
never turns false. At 256 MiB the session is reset, and its CLOSED step does not fit in the heap
of 256 MiB. The gateway is started up to 16 more times. With CONTROL=1 the terminal reads.
"""
import socket
import threading
import time
from nrig import CONTROL, Java, Upstream, ask, ask_all, connect, need, run, say, tally, until

APP = """
  static final ChannelGroup subscribers = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  static final String TABLE = "x".repeat(1 << 20) + "\\n";
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast(new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) {
        if (line.equals("subscribe")) subscribers.add(context.channel());
        if (line.equals("push")) subscribers.writeAndFlush(TABLE, Channel::isWritable);
        context.writeAndFlush("ok\\n");
      }
    });
  }
"""


def drain(sock: socket.socket) -> None:
    while sock.recv(1 << 20):
        pass


def case(host):
    pushes = iter(range(270))
    issuer, java = Upstream(
        lambda text: next(pushes, None) is not None and (time.sleep(0.02) or "push")
    ), Java(host, APP, upstream=True)
    java.start(jvm=("-Xmx256m",))
    issuer.ready()
    subscriber, *socks = [connect() for _ in range(6)]
    need({ask(subscriber, "subscribe"), *ask_all(socks, "echo")}, {"ok"})
    if CONTROL:
        subscriber.settimeout(None)
        threading.Thread(target=drain, args=(subscriber,), daemon=True).start()
    say(issuer.socks[-1], "push")
    until(lambda: len(issuer.lines) > 270 or not java.runs(), "the pushes", 90)
    for stops in range(16):
        if not java.stops_itself():
            break
        java.stop()
        java.start(jvm=("-Xmx256m",))
    got = ask_all(socks, "echo", 5)
    return (
        stops == 0 and set(got) == {"ok"},
        f"the gateway stopped itself {stops} times; five other terminals: {tally(got)}; {java.said('OutOfMemoryError.*')}",
    )


run(case)
