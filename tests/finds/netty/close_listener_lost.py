"""A listener that a sign-on adds to closeFuture() writes the sign-off to the upstream. That
write takes effect never, and not once.

Ten terminals hang up together, with no fault. channelInactive counts them in a shared row, so
most CLOSED steps lose a race and come again. With KIND=kill they hang up one by one after a
kill. With CONTROL=1 they hang up one by one, with no kill.
"""
import time
from nrig import CONTROL, Java, KIND, Upstream, ask, connect, run, until

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String name) {
      server.upstream(0).writeAndFlush("on " + name + "\\n");
      context.channel().closeFuture().addListener(closed -> server.upstream(0).writeAndFlush("off " + name + "\\n"));
      context.writeAndFlush("welcome\\n");
    }
    @Override public void channelInactive(ChannelHandlerContext context) {
      long gone = row("gone");
      call(50);
      row("gone", gone + 1);
      server.upstream(0).writeAndFlush("inactive\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(blocking, "till", new Till()); }
"""


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks = [connect() for _ in range(10)]
    if "welcome" not in [
        ask(sock, f"T{i}") for i, sock in enumerate(socks)
    ]:
        java.wait("Refusal")
        return True, java.said()
    if KIND == "kill" and not CONTROL:
        java.crash()
    for i, sock in enumerate(socks):
        sock.close()
        if CONTROL or KIND == "kill":
            until(lambda: issuer.lines.count("inactive") > i, "channelInactive")
    until(lambda: issuer.lines.count("inactive") >= 10, "channelInactive")
    time.sleep(1)
    on, off = (sum(each.startswith(word) for each in issuer.lines) for word in ("on ", "off "))
    return (
        on == off,
        f"the upstream got {on} sign-ons, 10 writes of channelInactive and {off} sign-offs",
    )


run(case)
