"""A Serializable message for another channel's numbering encoder arrives there without its
transient fields, and is sent so.

The card number is transient, so that it is never serialized by mistake. With CONTROL=1 the
encoder's count is transient, so that no copy is made. A refusal of the message would keep the
promise too.
"""
import time
from nrig import CONTROL, Java, Upstream, ask, connect, run

APP = """
  static class Payment implements Serializable { static final long serialVersionUID = 1; long amount; transient String card; }
  static class Encoder extends MessageToMessageEncoder<Payment> {
    %s private int trace;
    @Override protected void encode(ChannelHandlerContext context, Payment payment, List<Object> out) { out.add(++trace + " " + payment.card + " " + payment.amount + "\\n"); }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast(new Encoder(), new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) {
        Payment payment = new Payment();
        payment.card = line;
        payment.amount = 100;
        server.upstream(0).writeAndFlush(payment);
        context.writeAndFlush(payment);
      }
    });
  }
""" % (
    "transient" if CONTROL else "@Kept"
)


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    receipt = ask(connect(), "card-7")
    time.sleep(1)
    return (
        issuer.lines in ([], ["1 card-7 100"]),
        f"one object was written to both; the terminal got {receipt!r} and the issuer {issuer.lines}",
    )


run(case)
