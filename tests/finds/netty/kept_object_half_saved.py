"""A Serializable class of the user's is accepted as @Kept, and a crash then loses what terminals
were told.

By default its totals are in a base class that is not Serializable. With KIND=constructor that
class has no constructor without arguments. With KIND=custom the class has transient fields which
its own writeObject() stores. CONTROL=1 leaves the kill out. Refusing the class at its first use
would keep the promise too.
"""
from nrig import CONTROL, Java, KIND, ask_all, connect, need, run, tally

CLASSES = {
    "": """static abstract class Totals { long sum; }
  static class Batch extends Totals implements Serializable { static final long serialVersionUID = 1; }""",
    "constructor": """static abstract class Totals { final String currency; Totals(String currency) { this.currency = currency; } }
  static class Batch extends Totals implements Serializable { static final long serialVersionUID = 1; long sum; Batch() { super("EUR"); } }""",
    "custom": """static class Batch implements Serializable {
    static final long serialVersionUID = 1;
    transient long sum;
    private void writeObject(ObjectOutputStream out) throws IOException { out.defaultWriteObject(); out.writeLong(sum); }
    private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException { in.defaultReadObject(); sum = in.readLong(); }
  }""",
}
APP = (
    CLASSES[KIND]
    + """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept private final Batch batch = new Batch();
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      batch.sum += Long.parseLong(line);
      context.writeAndFlush("total " + batch.sum + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""
)


def case(host):
    java = Java(host, APP)
    java.start()
    socks = [connect() for _ in range(10)]
    if "total 100" not in (first := ask_all(socks, "100")):
        java.wait("till.batch")  # Warnings have a thread of their own.
        return True, f"refused before anything was confirmed: {tally(first)}"
    need(set(ask_all(socks, "200")), {"total 300"})
    if not CONTROL:
        java.crash()
    got = ask_all(socks, "1", 10)
    return (
        set(got) == {"total 301"},
        f"ten terminals were told total 300 and added 1: {tally(got)}; gateway runs: {java.runs()}; {java.said()}",
    )


run(case)
