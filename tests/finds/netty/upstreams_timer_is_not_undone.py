"""The step of the issuer sets a deadline in a Future field of the handler of the terminal, and loses a race for a row.

The terminal confirms in time, which cancels the timer in that field. Five terminals pay at once through the issuer while a sixth changes the row.
With CONTROL=1 the sixth is quiet.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask, ask_all, connect, line, need, run, say, tally, time

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    private transient Future<?> deadline;
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (line.equals("pay")) {
        server.upstream(0).writeAndFlush(((HoldfastChannel) context.channel()).connection() + "\\n");
        return;
      }
      if (line.equals("confirm")) deadline.cancel(false);
      if (line.equals("cash")) row("merchant", row("merchant") + 1);
      context.writeAndFlush("ok\\n");
    }
    @Override public void userEventTriggered(ChannelHandlerContext context, Object approval) {
      deadline = context.executor().schedule(() -> context.close(), 3, SECONDS);
      context.writeAndFlush("ok\\n");
    }
  }
  static class Issuer extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      long total = row("merchant");
      System.out.println("booking");
      call(200);
      row("merchant", total + 100);
      server.channel(Long.parseLong(line)).pipeline().fireUserEventTriggered("approved");
    }
  }
  static void build(ChannelPipeline pipeline) {
    if (((HoldfastChannel) pipeline.channel()).upstream() < 0) lines(pipeline).addLast("till", new Till());
    else lines(pipeline).addLast(blocking, "issuer", new Issuer());
  }
"""


def case(host):
    issuer = Upstream(lambda text: text)
    java = Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    cash, socks = connect(), [connect() for _ in range(5)]
    need(ask(cash, "cash"), "ok")
    for sock in socks:
        seen = host.log("app").count("booking")
        say(sock, "pay")
        java.wait("booking", seen + 1)
        CONTROL or need(ask(cash, "cash"), "ok")
        need((line(sock), ask(sock, "confirm")), ("ok", "ok"))
    time.sleep(4)
    got = ask_all(socks, "echo")
    return set(got) == {"ok"}, f"five terminals confirmed in time, and 4 s later: {tally(got)}"


run(case)
