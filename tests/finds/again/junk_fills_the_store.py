"""Y85. A misdirected client connects 2,000 times to a Netty gateway, and sends 32 kB that its
handler cannot parse.

What the gateway keeps for strangers must have a bound: the second thousand must leave under a
tenth of their bytes in rows. With CONTROL=1 the handler closes the channel in exceptionCaught.
With KIND=many the second thousand come from addresses that have not been seen before.
"""
import contextlib
import os
import sys
import time
from kit import CONTROL, addresses, dial, rig, run

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../java-tls"))
import jrig

APP = """
  static void build(ChannelPipeline pipeline) {
    pipeline.addLast(new LineBasedFrameDecoder(8192), new StringDecoder(), new StringEncoder(), new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) {
        if (line.equals("rows")) context.writeAndFlush(CurrentStep.get().rows("").stream().mapToLong(each -> each.value().length).sum() + "\\n");
        else context.writeAndFlush("approved " + Integer.parseInt(line.substring(0, 4)) + "\\n");
      }
      @Override public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (flags.contains("closes")) context.close(); else context.fireExceptionCaught(cause);
      }
    });
  }
"""
JUNK = (b"x" * 3999 + b"\n") * 8


def case(host):
    jrig.Java(host, APP).start(*["closes"] * CONTROL)
    host.listening()
    terminal, pool, kept = rig.connect(), addresses(200), []
    for thousand in range(2):
        for turn in range(20):
            is_fresh = thousand == 1 and os.environ.get("KIND") == "many"
            sources = pool[50 + 50 * (turn // 7):][:50] if is_fresh else pool[:50]
            for _ in range(60):
                if jrig.ask(terminal, "1250") != "approved 1250":
                    raise rig.Unstaged("a sound terminal was not served")
            socks = []
            for source in sources:
                with contextlib.suppress(ConnectionResetError):  # A refusal is a bound.
                    socks.append(dial(source))
            rig.send_to(socks, JUNK, 2)
            [each.close() for each in socks]
        time.sleep(2)
        kept.append(int(jrig.ask(terminal, "rows")))
    size = int(rig.sh(f"du -sm {host.store}").split()[0])
    return (
        kept[1] - kept[0] < 100 * len(JUNK),
        f"rows hold {kept[0] / 1e6:.1f} MB after 32 MB of junk, and {kept[1] / 1e6:.1f} MB after 64; the store takes {size} MiB",
    )


run(case)
