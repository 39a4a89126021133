"""A bad release stops itself "for a rollback", but the release before it then stops too, so no
release can serve the sessions.

The bad release has one more @Kept field, and throws for every payment. One terminal connects
while it runs. With CONTROL=1 none does. The operator adds the setting that a refusal names.
"""
import re
import time
from nrig import CONTROL, Java, ask_all, connect, line, need, run, say, tally

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept private long count;
    %s
    @Override protected void channelRead0(ChannelHandlerContext context, String line) { %s context.writeAndFlush("sale " + ++count + "\\n"); }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""


def case(host):
    java = Java(
        host, APP % ("", ""), bad=APP % ("@Kept private List<String> cards;", "cards.add(line);")
    )
    java.start()
    socks = [connect() for _ in range(10)]
    need(set(ask_all(socks, "pay")), {"sale 1"})
    java.stop()
    java.start(release="bad")
    newcomer = CONTROL or connect()  # noqa: F841
    time.sleep(0.5)
    for sock in socks:
        say(sock, "pay")
    java.wait("held for a rollback")
    java.stop()
    java.start()
    if java.stops_itself(4) and (setting := re.search(r"-Dholdfast\.\S+", host.log("app"))):
        java.stop()
        java.start(jvm=(setting[0],))
    deadline = time.monotonic() + 10
    got = [line(sock, deadline - time.monotonic()) for sock in socks]
    return (
        set(got) == {"sale 2"},
        f"after the rollback: {tally(got)}; gateway runs: {java.runs()}; {java.said()}",
    )


run(case)
