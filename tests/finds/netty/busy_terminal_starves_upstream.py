"""The upstream's step reads a kept attribute of a terminal that is uploading. It is undone again
and again, and every other terminal's answer waits behind it.

The attribute is the usual session object. One terminal pays and then uploads 1,000 advices of 20
ms each, and five others pay. With CONTROL=1 the upstream's step reads a kept string instead.
"""
import time
from nrig import Java, Upstream, ask_all, connect, need, run, say, tally

APP = """
  static class Session implements Serializable { static final long serialVersionUID = 1; String language = "en"; }
  static final AttributeKey<Session> SESSION = Declare.keptAttribute("session");
  static final AttributeKey<String> LANGUAGE = Declare.keptAttribute("language");
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (line.equals("advice")) {
        call(20);
      } else if (line.equals("pay")) {
        server.upstream(0).writeAndFlush(CurrentStep.get().connection() + "\\n");
      } else {
        context.channel().attr(SESSION).set(new Session());
        context.channel().attr(LANGUAGE).set("en");
        context.writeAndFlush("welcome\\n");
      }
    }
  }
  static class Link extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      Channel terminal = server.channel(Long.parseLong(line));
      terminal.writeAndFlush("approved " + (flags.contains("control") ? terminal.attr(LANGUAGE).get() : terminal.attr(SESSION).get().language) + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    if (CurrentStep.get().upstream() < 0) lines(pipeline).addLast(blocking, "till", new Till()); else lines(pipeline).addLast(new Link());
  }
"""


def case(host):
    issuer, java = Upstream(lambda text: time.sleep(0.05) or text), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    busy, *socks = [connect() for _ in range(6)]
    need(set(ask_all([busy, *socks], "sign on")), {"welcome"})
    say(busy, "pay" + "\nadvice" * 1000)
    time.sleep(0.3)
    start = time.monotonic()
    got = ask_all(socks, "pay", 40)
    took = time.monotonic() - start
    return (
        set(got) == {"approved en"} and took < 5,
        f"the issuer answers in 50 ms, and five other terminals waited {took:.1f} s: {tally(got)}",
    )


run(case)
