"""After a restart, one session whose kept field was changed outside a step stops every
terminal's answers: for a minute, or for an hour if there are four.

Four terminals have a timer that a message has set, and that changes a @Kept field. The manual
says that this resets the session. The issuer's answers for them come late. Five sound terminals
then pay. With CONTROL=1 there has been no restart.
"""
import os
from nrig import CONTROL, Java, Upstream, ask_all, connect, need, run, say, tally

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept private boolean late;
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (CurrentStep.get().upstream() >= 0) {
        Channel terminal = server.channel(Long.parseLong(line.split(" ")[0]));
        if (terminal != null) terminal.writeAndFlush("approved\\n");
      } else if (!line.equals("echo")) {
        server.upstream(0).writeAndFlush(CurrentStep.get().connection() + " " + line + "\\n");
        if (line.equals("referral")) context.executor().schedule(() -> late = true, 100, MILLISECONDS);
      }
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""


def case(host):
    issuer, java = Upstream(lambda text: text.endswith("pay") and text), Java(
        host, APP, upstream=True
    )
    java.start()
    issuer.ready()
    faulty, sound = [connect() for _ in range(4)], [connect() for _ in range(5)]
    need(set(ask_all(faulty + sound, "pay")), {"approved"})
    if not CONTROL:
        java.crash()
    need(set(ask_all(faulty + sound, "pay")), {"approved"})
    for word in ("referral", "echo"):
        ask_all(faulty, word, 1)
    for request in list(issuer.lines):
        if request.endswith("referral"):
            say(issuer.socks[-1], request)
    got = ask_all(sound, "pay", float(os.environ.get("WAIT", 20)))
    return (
        set(got) == {"approved"},
        f"five sound terminals, after {os.environ.get('WAIT', 20)} s at most: {tally(got)}",
    )


run(case)
