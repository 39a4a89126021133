"""Each stage books a debit and throws. Prints the reply and the row. Run from the root."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "tests/finds/netty")
from nrig import Java, ask, connect, run  # noqa: E402

KINDS = "dropped kept recovers joins asks logs later".split()
APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Kept int sum;
    transient java.util.concurrent.CompletableFuture<Void> last;
    @Override protected void channelRead0(ChannelHandlerContext context, String kind) {
      if (kind.startsWith("row ")) {
        context.writeAndFlush(row(kind.substring(4)) + "\\n");
        return;
      }
      if (kind.equals("status")) {
        context.writeAndFlush(last.handle((v, e) -> e == null ? "paid\\n" : "declined\\n").join());
        return;
      }
      var done = java.util.concurrent.CompletableFuture.completedFuture(0).thenAccept(unused -> {
        if (kind.equals("kept")) sum++; else row(kind, 1);
        throw new IllegalStateException("declined");
      });
      String reply = "done";
      switch (kind) {
        case "recovers" ->
          reply = done.thenApply(v -> "paid").exceptionally(e -> "declined").join();
        case "joins" -> { try { done.join(); } catch (RuntimeException e) { reply = "declined"; } }
        case "asks" -> reply = done.isCompletedExceptionally() ? "declined" : "paid";
        case "logs" -> done.whenComplete((v, e) -> System.out.println("over"));
        case "later" -> last = done;
        default -> {}
      }
      context.writeAndFlush(reply + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast(new Till()); }
"""


def case(host):
    Java(host, APP).start()
    asker = connect()
    for kind in KINDS:
        sock = connect()
        replies = [ask(sock, each) for each in [kind, "status"][:1 + (kind == "later")]]
        print(kind, *replies, "row", ask(asker, "row " + kind))
    return True, ""


run(case)
