"""CC4. channelActive keeps a pending sign-on, and its time-out captures that. The sign-on clears
the field, cancels the time-out, and hands the object to an audit log with the reply's future.
No fault is needed. CONTROL=1 sets a time-out that reads the field, and captures nothing.
"""
import sys
sys.dont_write_bytecode = True
from nrig import Java, ask_all, connect, run, tally

APP = """
  static class SignOn implements Serializable {
    static final long serialVersionUID = 1;
    boolean done;
    final Map<String, Object> details = new HashMap<>();
  }
  static final List<SignOn> AUDIT = new ArrayList<>();
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept SignOn pending;
    transient Future<?> limit;
    @Override public void channelActive(ChannelHandlerContext context) {
      SignOn mine = pending = new SignOn();
      Runnable check = flags.contains("control") ? () -> { if (pending != null) context.close(); }
                                                 : () -> { if (!mine.done) context.close(); };
      limit = context.executor().schedule(check, 60, SECONDS);
    }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      SignOn it = pending;
      pending = null;
      limit.cancel(false);
      it.done = true;
      it.details.put("reply", context.writeAndFlush("ok\\n"));
      AUDIT.add(it);
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""


def case(host):
    java = Java(host, APP)
    java.start()
    got = ask_all([connect() for _ in range(5)], "sign on", 5)
    return got == ["ok"] * 5, f"the sign-ons got {tally(got)}; {java.said()}"


run(case)
