"""An HTTP response of the program's own subclass, written from the upstream's step, is refused.

The subclass has no field, and only sets a header in its constructor. There is no fault.
CONTROL=1 writes a DefaultFullHttpResponse. KIND=decoder has no HttpServerCodec, but an encoder and a decoder.
"""
import time
import sys
sys.dont_write_bytecode = True
from nrig import Java, Upstream, connect, line, run, say, tally

APP = """
  static class Approved extends DefaultFullHttpResponse {
    Approved() { super(HttpVersion.HTTP_1_1, HttpResponseStatus.OK); HttpUtil.setContentLength(this, 0); }
  }
  static class Switch extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      Channel issuer = server.upstream(0);
      if (issuer != null) issuer.writeAndFlush(CurrentStep.get().connection() + "\\n");
    }
  }
  static Options options(Options options) { return options.framing(Framing.delimiter("\\r\\n\\r\\n".getBytes(UTF_8))).upstreamFraming(Framing.lines()); }
  static void build(ChannelPipeline pipeline) {
    if (CurrentStep.get().upstream() >= 0) {
      lines(pipeline).addLast(new SimpleChannelInboundHandler<String>() {
        @Override protected void channelRead0(ChannelHandlerContext context, String line) {
          server.channel(Long.parseLong(line)).writeAndFlush(flags.contains("control") ? new Approved().replace(Unpooled.EMPTY_BUFFER) : new Approved());
        }
      });
      return;
    }
    if (flags.contains("decoder")) pipeline.addLast(new HttpRequestDecoder(), new HttpResponseEncoder()); else pipeline.addLast(new HttpServerCodec());
    pipeline.addLast(new HttpObjectAggregator(4096), new Switch());
  }
"""


def case(host):
    issuer, java = Upstream(lambda text: text), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    got = []
    for _ in range(5):
        say(sock := connect(), "POST /pay?amount=100 HTTP/1.1\r\nContent-Length: 0\r\n\r")
        got.append(line(sock, 3))
        time.sleep(0.5)
    return all(each.startswith("HTTP/1.1") for each in got), f"five requests: {tally(got)}; the issuer answered {len(issuer.lines)} and was dialled {len(issuer.socks)} times; {java.said()}"


run(case)
