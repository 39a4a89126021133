"""A message for a numbering encoder still shares some transient parts with its writer, unwatched.

A step sends two payments, and uses its objects again for the second. Each terminal keeps the card
in another kind of part. A reset, as for the kind "plain", is the fix's own verdict and passes.
With CONTROL=1 the encoder's count is transient, so that nothing waits for it.
"""
import time
import sys
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask, connect, run

KINDS = "plain stream chars optional inner bytes array list".split()
APP = """
  static class Card { String number; }
  static class Cached { transient String number; }
  static class Payment implements Serializable {
    static final long serialVersionUID = 1;
    String kind; long amount; transient Object card;
    @SuppressWarnings("unchecked") String card() {
      return switch (kind) {
        case "plain" -> ((Card) card).number;
        case "inner" -> ((Cached) card).number;
        case "optional" -> ((Optional<Card>) card).get().number;
        case "array" -> ((Card[]) card)[0].number;
        case "list" -> ((List<Card>) card).get(0).number;
        case "bytes" -> new String(((java.nio.ByteBuffer) card).array());
        default -> card.toString();
      };
    }
  }
  static class Encoder extends MessageToMessageEncoder<Payment> {
    %s private int trace;
    @Override protected void encode(ChannelHandlerContext context, Payment payment, List<Object> out) { out.add(++trace + " " + payment.kind + " " + payment.card() + "=" + payment.amount + "\\n"); }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast(new Encoder(), new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String kind) {
        Card card = new Card(); Cached cached = new Cached();
        var stream = new ByteArrayOutputStream(); var chars = java.nio.CharBuffer.allocate(1); var bytes = java.nio.ByteBuffer.allocate(1);
        for (String number : List.of("A", "B")) {
          cached.number = card.number = number; stream.reset(); stream.writeBytes(number.getBytes()); chars.clear().put(number).flip(); bytes.clear().put(number.getBytes());
          Payment payment = new Payment();
          payment.kind = kind; payment.amount = number.equals("A") ? 100 : 7;
          payment.card = switch (kind) { case "plain" -> card; case "inner" -> cached; case "optional" -> Optional.of(card); case "stream" -> stream; case "chars" -> chars;
                                         case "array" -> new Card[] {card}; case "list" -> List.of(card); default -> bytes; };
          server.upstream(0).writeAndFlush(payment);
        }
        context.writeAndFlush("ok\\n");
      }
    });
  }
"""


def case(host):
    issuer, java = Upstream(), Java(host, APP % ("transient" if CONTROL else "@Kept"), upstream=True)
    java.start()
    issuer.ready()
    receipts = {kind: ask(connect(), kind) for kind in KINDS}
    time.sleep(1)
    got = {kind: [each.split()[2] for each in issuer.lines if each.split()[1] == kind] for kind in KINDS}
    return all(each in ([], ["A=100", "B=7"]) for each in got.values()), f"sent A=100 and B=7; receipts and the issuer's lines: { {kind: (receipts[kind], got[kind]) for kind in KINDS} }"


run(case)
