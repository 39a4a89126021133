"""A release gives a stored field's name to Declare.dropped(), and still stops.

The old field has an enum constant that the next release lacks. With KIND=version its class has a
new serialVersionUID, and with KIND=attribute it is a kept attribute whose class has gone. With
CONTROL=1 the class is unchanged.
"""
from nrig import CONTROL, Java, KIND, ask_all, connect, need, run, tally

OLD, NEW, VALUE = {
    "": ("enum Mode { CHIP, STRIPE }", "enum Mode { CHIP }", "Mode.STRIPE"),
    "version": (
        "static class Mode implements Serializable { static final long serialVersionUID = 1; int kind; }",
        "static class Mode implements Serializable { static final long serialVersionUID = 2; String kind; }",
        "new Mode()",
    ),
    "attribute": ("enum Mode { CHIP, STRIPE }", "", "Mode.STRIPE"),
}[KIND]
APP = """
  %s
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept private long count;
    %s
    @Override protected void channelRead0(ChannelHandlerContext context, String line) { %s context.writeAndFlush("sale " + ++count + "\\n"); }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""
if KIND == "attribute":
    FIRST = APP % (
        OLD,
        'static final AttributeKey<Mode> MODE = Declare.keptAttribute("till.mode");',
        f"context.channel().attr(MODE).set({VALUE});",
    )
else:
    FIRST = APP % (OLD, "@Kept private Mode mode;", f"mode = {VALUE};")
NEXT = APP % ((OLD if CONTROL else NEW) + ' static { Declare.dropped("till.mode"); }', "", "")


def case(host):
    java = Java(host, FIRST, next=NEXT)
    java.start()
    socks = [connect() for _ in range(5)]
    need(set(ask_all(socks, "pay")), {"sale 1"})
    java.stop()
    java.start(release="next")
    got = ask_all(socks, "pay", 8)
    return (
        set(got) == {"sale 2"},
        f"after the upgrade: {tally(got)}; gateway runs: {java.runs()}; {java.said()}",
    )


run(case)
