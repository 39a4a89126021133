"""A @Kept field that a release adds is not stored for the sessions that it inherits, until some
kept field changes. A crash gives it another value.

The next release gives each session a random key, and tells it to the terminal. With CONTROL=1
the terminals connect after the upgrade.
"""
from nrig import CONTROL, Java, ask_all, connect, need, run

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept private String name;
    %s
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (name == null) name = line;
      context.writeAndFlush("key " + key + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""


def case(host):
    java = Java(
        host,
        APP % 'static final String key = "none";',
        next=APP % "@Kept private UUID key = UUID.randomUUID();",
    )
    java.start(release="next" if CONTROL else "first")
    socks = [connect() for _ in range(5)]
    need({each[:3] for each in ask_all(socks, "T1")}, {"key"})
    java.stop()
    java.start(release="next")
    before = ask_all(socks, "key")
    need({len(each) for each in before}, {40})
    java.crash(release="next")
    same = sum(a == b for a, b in zip(before, ask_all(socks, "key")))
    return (
        same == 5,
        f"after a kill, {same} of 5 sessions have the @Kept key that their terminals were told",
    )


run(case)
