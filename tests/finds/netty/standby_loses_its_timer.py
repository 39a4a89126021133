"""A heartbeat that main() sets from loop.begin(), as the manual says, dies while the process
stands by. After the takeover it never comes.

Each beat takes its number from a row. With CONTROL=1 the successor is started after the kill,
and not as a standby.
"""
import time
from nrig import CONTROL, Java, Upstream, ask, connect, need, run, until

APP = """
  static void bound() {
    loop.begin(() -> loop.scheduleAtFixedRate(() -> {
      long number = row("echo") + 1;
      Channel issuer = server.upstream(0);
      if (issuer == null) return;
      row("echo", number);
      issuer.writeAndFlush("echo " + number + "\\n");
    }, 250, 250, MILLISECONDS));
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast(new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) { context.writeAndFlush("ok\\n"); }
    });
  }
"""


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    sock = connect()
    until(lambda: len(issuer.lines) > 3, "heartbeats")
    if not CONTROL:
        java.start("standby", name="next")
        java.wait("standing by", name="next")
        time.sleep(1)
    host.kill("app")
    if CONTROL:
        java.start(name="next")
    need(ask(sock, "echo"), "ok")
    time.sleep(1)
    before = len(issuer.lines)
    time.sleep(5)
    beats = len(issuer.lines) - before
    return (
        beats > 0,
        f"the successor serves terminals, and sent {beats} of 20 heartbeats; {java.said('holdfast.HoldfastException.*', 'next')}",
    )


run(case)
