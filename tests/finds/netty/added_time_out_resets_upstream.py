"""The issuer approves a sign-on, and that step adds a ReadTimeoutHandler to the terminal. The terminal then falls silent.

Only that terminal may be closed. Another terminal has a payment under way, which the issuer answers after 4 s.
With CONTROL=1 the own step of the terminal adds the handler.
"""
import sys
sys.dont_write_bytecode = True
from nrig import Java, Upstream, ask, connect, line, need, run, say, threading

APP = """
  static void guard(Channel terminal) { terminal.pipeline().addFirst("silence", new ReadTimeoutHandler(2)); }
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      long connection = ((HoldfastChannel) context.channel()).connection();
      if (line.equals("signon") && flags.contains("control")) { guard(context.channel()); row("on " + connection, 1); }
      server.upstream(0).writeAndFlush(line + " " + connection + "\\n");
    }
  }
  static class Issuer extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      String[] words = line.split(" ");
      HoldfastChannel terminal = server.channel(Long.parseLong(words[1]));
      if (terminal == null) return;
      if (words[0].equals("signon") && !flags.contains("control")) { guard(terminal); row("on " + words[1], 1); }
      terminal.writeAndFlush("ok\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    HoldfastChannel channel = (HoldfastChannel) pipeline.channel();
    lines(pipeline).addLast(channel.upstream() < 0 ? new Till() : new Issuer());
    if (row("on " + channel.connection()) != 0) guard(channel);
  }
"""


def case(host):
    def answer(text):
        if text.startswith("signon"):
            return text
        threading.Timer(4, say, (issuer.socks[-1], text)).start()
    issuer = Upstream(answer)
    java = Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    silent, payer = connect(), connect()
    need(ask(silent, "signon"), "ok")
    paid = ask(payer, "pay", 7)
    return paid == "ok" and len(issuer.socks) == 1, (
        f"the issuer was dialled {len(issuer.socks)} times, the other terminal got {paid}, and the silent one {line(silent, 1)}; {java.said('The pipeline of.*')}")


run(case)
