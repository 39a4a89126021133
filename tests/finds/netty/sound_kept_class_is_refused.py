"""BE6. A @Kept class that Java stores and loads whole must be served, as 5c613f5 served it.

It has a writeObject() and a transient lock. With KIND=base its base class has only a constant. CONTROL=1 leaves that field out.
"""
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, KIND, ask_all, connect, run, tally

CLASSES = {
    "": """static class Batch implements Serializable {
    static final long serialVersionUID = 1;
    long sum; %s
    private void writeObject(ObjectOutputStream out) throws IOException { out.defaultWriteObject(); }
    private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException { in.defaultReadObject(); %s }
  }""" % (("", "") if CONTROL else ("transient Object lock = new Object();", "lock = new Object();")),
    "base": """static abstract class Money { %s }
  static class Batch extends Money implements Serializable { static final long serialVersionUID = 1; long sum; }""" % ("" if CONTROL else "final int scale = 2;"),
}
APP = CLASSES[KIND] + """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept private final Batch batch = new Batch();
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      batch.sum += Long.parseLong(line);
      context.writeAndFlush("total " + batch.sum + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    socks = [connect() for _ in range(2)]
    if set(got := ask_all(socks, "100", 5)) == {"total 100"}:
        java.crash()
        got = ask_all(socks, "1", 10)
    return set(got) == {"total 101"}, f"{tally(got)}; {java.said()}"


run(case)
