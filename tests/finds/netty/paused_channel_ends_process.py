"""With Options.stepLimit(), a message that waits in a paused channel ends the whole process,
although no handler is running.

The limit is 2 s. A till pauses its channel while the issuer has its request, and the issuer
takes 5 s. The terminal sends one more message meanwhile. With CONTROL=1 it sends that message
after the answer.
"""
import time
from nrig import CONTROL, Java, Upstream, ask, connect, line, run

APP = """
  static class Till extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      if (CurrentStep.get().upstream() >= 0) {
        Channel terminal = server.channel(Long.parseLong(line));
        terminal.writeAndFlush("approved\\n");
        terminal.config().setAutoRead(true);
      } else if (line.equals("echo")) {
        context.writeAndFlush("ok\\n");
      } else {
        server.upstream(0).writeAndFlush(CurrentStep.get().connection() + "\\n");
        context.channel().config().setAutoRead(false);
      }
    }
  }
  static Options options(Options options) { return options.stepLimit(Duration.ofSeconds(2)); }
  static void build(ChannelPipeline pipeline) { lines(pipeline).addLast("till", new Till()); }
"""


def case(host):
    issuer, java = Upstream(lambda text: time.sleep(5) or text), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    sock = connect()
    got = (
        [ask(sock, "sale"), ask(sock, "echo")]
        if CONTROL
        else [ask(sock, "sale\necho", 8), line(sock, 2)]
    )
    status = host.procs["app"].poll()
    return (
        got == ["approved", "ok"] and status is None,
        f"the terminal got {got}; exit status {status}; {java.said('a step has been out.*')}",
    )


run(case)
