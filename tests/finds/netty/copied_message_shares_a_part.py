"""A message for a numbering encoder shares a transient part that is not Serializable with its writer.

A step sends two payments, and uses its objects again for the second. KIND=buffer keeps the card in
a ByteBuffer. With KIND=own the payment serializes the card itself, which worked on 0.5.0.
With CONTROL=1 the encoder's count is transient, so that nothing waits for it.
"""
import sys
import time
sys.dont_write_bytecode = True
from nrig import CONTROL, KIND, Java, Upstream, ask, connect, run

APP = """
  static class Card { String number; void set(String text) { number = text; } String get() { return number; } }
  static class Payment implements Serializable { static final long serialVersionUID = 1; long amount; transient %s; }
  static class Encoder extends MessageToMessageEncoder<Payment> {
    %s private int trace;
    @Override protected void encode(ChannelHandlerContext context, Payment payment, List<Object> out) { out.add(++trace + " " + %s + " " + payment.amount + "\\n"); }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast(new Encoder(), new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) {
        Payment payment = new Payment();
        for (String item : line.split(" ")) {
          String card = item.split("=")[0];
          %s;
          payment.amount = Long.parseLong(item.split("=")[1]);
          server.upstream(0).writeAndFlush(payment);
        }
        context.writeAndFlush("ok\\n");
      }
    });
  }
"""
field, read, write = (
    ("java.nio.ByteBuffer card = java.nio.ByteBuffer.allocate(6)", "new String(payment.card.array())", "payment.card.clear().put(card.getBytes())")
    if KIND == "buffer" else ("Card card = new Card()", "payment.card.get()", "payment.card.set(card)"))
if KIND == "own":
    field += """;
    private void writeObject(ObjectOutputStream out) throws IOException { out.defaultWriteObject(); out.writeUTF(card.get()); }
    private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException { in.defaultReadObject(); (card = new Card()).set(in.readUTF()); }"""


def case(host):
    issuer, java = Upstream(), Java(host, APP % (field, "transient" if CONTROL else "@Kept", read, write), upstream=True)
    java.start()
    issuer.ready()
    receipt = ask(connect(), "card-A=100 card-B=7")
    time.sleep(1)
    return issuer.lines in ([], ["1 card-A 100", "2 card-B 7"]), f"the terminal got {receipt!r} and the issuer {issuer.lines}"


run(case)
