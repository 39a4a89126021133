"""With FlowControlHandler, which the manual accepts, a step that loses a race resets its
session.

Each channel asks for one request at a time with read(), and for the next when the issuer has
answered. Five terminals pay at once, and race for a shared row. With CONTROL=1 they pay one
after another.
"""
from nrig import CONTROL, Java, Upstream, ask, ask_all, connect, need, run, tally

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override public void channelActive(ChannelHandlerContext context) { context.channel().config().setAutoRead(false); context.read(); }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      long total = row("merchant");
      call(100);
      row("merchant", total + 100);
      server.upstream(0).writeAndFlush(CurrentStep.get().connection() + "\\n");
    }
  }
  static class Link extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      Channel terminal = server.channel(Long.parseLong(line));
      terminal.writeAndFlush("approved\\n");
      terminal.read();
    }
  }
  static void build(ChannelPipeline pipeline) {
    if (CurrentStep.get().upstream() >= 0) lines(pipeline).addLast(new Link());
    else lines(pipeline).addLast(new FlowControlHandler()).addLast(blocking, "till", new Till());
  }
"""


def case(host):
    issuer, java = Upstream(lambda text: text), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks = [connect() for _ in range(5)]
    need({ask(sock, "pay") for sock in socks}, {"approved"})
    got = [ask(sock, "pay") for sock in socks] if CONTROL else ask_all(socks, "pay")
    return set(got) == {"approved"}, f"five payments: {tally(got)}; {java.said()}"


run(case)
