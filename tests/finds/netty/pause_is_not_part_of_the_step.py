"""setAutoRead(false) is neither set back when its step is undone nor kept through a crash.

A till pauses its channel while the issuer has its request, and the answer resumes it. Two
terminals race for a limit that covers one. The loser's first attempt has paused the channel, and
its second declines, so nothing ever resumes it. With CONTROL=1 they do not race. With KIND=kill
a terminal's void waits behind its unanswered sale, and a kill lets it through. CONTROL=1 leaves
the kill out.
"""
import time
from nrig import CONTROL, Java, KIND, Upstream, ask, ask_all, connect, need, run, say, tally, until

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (CurrentStep.get().upstream() >= 0) {
        Channel terminal = server.channel(Long.parseLong(line.split(" ")[0]));
        terminal.writeAndFlush("approved\\n");
        terminal.config().setAutoRead(true);
      } else if (line.equals("echo")) {
        context.writeAndFlush("ok\\n");
      } else if (line.equals("sale") && row("spent") >= 100) {
        context.writeAndFlush("declined\\n");
      } else {
        call(300);
        row("spent", 100);
        server.upstream(0).writeAndFlush(CurrentStep.get().connection() + " " + line + "\\n");
        context.channel().config().setAutoRead(false);
      }
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(blocking, "till", new Till()); }
"""


def case(host):
    issuer, java = Upstream(lambda text: KIND != "kill" and text), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    socks = [connect(), connect()]
    need(ask_all(socks, "echo"), ["ok", "ok"])
    if KIND == "kill":
        say(socks[0], "sale\nvoid")
        until(lambda: issuer.lines, "the sale")
        time.sleep(1)
        need(len(issuer.lines), 1)
        if not CONTROL:
            java.crash()
        time.sleep(4)
        return (
            len(issuer.lines) == 1,
            f"requests of the paused channel at an issuer that has answered none: {len(issuer.lines)}",
        )
    need(
        sorted([ask(sock, "sale") for sock in socks] if CONTROL else ask_all(socks, "sale")),
        ["approved", "declined"],
    )
    got = ask_all(socks, "echo", 20)
    return got == ["ok", "ok"], f"the next request of the two terminals, after 20 s: {tally(got)}"


run(case)
