"""A ByteBufHolder whose class says what it is reaches a numbering encoder as its base class.

Reversal extends the application's Request, and adds a method but no field.
With CONTROL=1 the encoder's count is transient.
"""
import sys
import time
sys.dont_write_bytecode = True
from nrig import CONTROL, Java, Upstream, ask, connect, run

APP = """
  static class Request extends DefaultByteBufHolder {
    Request(ByteBuf body) { super(body); }
    String type() { return "payment"; }
    @Override public Request replace(ByteBuf body) { return new Request(body); }
  }
  static class Reversal extends Request {
    Reversal(ByteBuf body) { super(body); }
    @Override String type() { return "reversal"; }
  }
  static class Encoder extends MessageToMessageEncoder<Request> {
    %s private int trace;
    @Override protected void encode(ChannelHandlerContext context, Request request, List<Object> out) { out.add(++trace + " " + request.type() + " " + request.content().toString(UTF_8) + "\\n"); }
  }
  static void build(ChannelPipeline pipeline) {
    lines(pipeline).addLast(new Encoder(), new SimpleChannelInboundHandler<String>() {
      @Override protected void channelRead0(ChannelHandlerContext context, String line) {
        ByteBuf body = Unpooled.copiedBuffer(line.substring(4), UTF_8);
        server.upstream(0).writeAndFlush(line.startsWith("rev") ? new Reversal(body) : new Request(body));
        context.writeAndFlush("ok\\n");
      }
    });
  }
""" % ("transient" if CONTROL else "@Kept")


def case(host):
    issuer, java = Upstream(), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    sock = connect()
    receipts = [ask(sock, "pay 100"), ask(sock, "rev 100")]
    time.sleep(1)
    return issuer.lines[1:] in ([], ["2 reversal 100"]), f"the terminal got {receipts} and the issuer {issuer.lines}"


run(case)
