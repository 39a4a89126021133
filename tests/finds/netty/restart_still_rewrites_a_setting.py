"""A restart still writes a session's stored object into the program's own settings.

A session keeps the terms with which it began, from an account that main() has read and that the
handler has in a transient field. The limit is lowered and the gateway restarted. The terminal then
dials again, and should get the new limit. CONTROL=1 has it close before the restart.
With KIND=record the account is a record.
"""
import socket
import time
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, KIND, Java, ask, need, run

APP = """
  static class Terms implements Serializable {
    static final long serialVersionUID = 1;
    long limit = flags.contains("lowered") ? 50 : 5000;
  }
  static class Account { final Terms terms = new Terms(); }
  static final Map<Integer, Account> ACCOUNTS = new HashMap<>();
  static Options options(Options options) {
    for (int i = 10; i < 13; i++) ACCOUNTS.put(i, new Account());
    return options;
  }
  static class Till extends SimpleChannelInboundHandler<String> {
    private final transient Account account;
    @Kept Terms terms;
    Till(Account account) { this.account = account; terms = account.terms; }
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      String verdict = Long.parseLong(line) <= terms.limit ? "approved" : "declined";
      context.writeAndFlush(verdict + " under " + terms.limit + "\\n");
    }
  }
  static void build(ChannelPipeline pipeline) {
    int port = ((java.net.InetSocketAddress) pipeline.channel().remoteAddress()).getPort();
    lines(pipeline).addLast("till", new Till(ACCOUNTS.get(port % 100)));
  }
"""
if KIND == "record":
    APP = APP.replace("static class Account { final Terms terms = new Terms(); }",
                      "record Account(Terms terms) { Account() { this(new Terms()); } }")


def case(host):
    java = Java(host, APP)
    java.start()

    def dial(base):
        return [socket.create_connection(("198.18.0.1", 7000), 30, ("198.18.0.2", base + i))
                for i in range(10, 13)]

    socks = dial(20000)
    need([ask(each, "1000") for each in socks], ["approved under 5000"] * 3)
    if CONTROL:
        [each.close() for each in socks], time.sleep(1)
    java.stop()
    java.start("lowered")
    if not CONTROL:
        need([ask(each, "1000") for each in socks], ["approved under 5000"] * 3)
        [each.close() for each in socks], time.sleep(1)
    got = [ask(each, "1000") for each in dial(21000)]
    return got == ["declined under 50"] * 3, (
        f"new connections under a limit of 50: {got}; {java.said()}")


run(case)
