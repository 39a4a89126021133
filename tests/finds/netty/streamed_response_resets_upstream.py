"""An upstream's step that starts a chunked HTTP response for a terminal resets the upstream.

The pipeline has only Netty's own HTTP decoder and encoder, and no @Kept field. With CONTROL=1
the step writes a FullHttpResponse.
"""
from nrig import Java, Upstream, ask, connect, run

APP = """
  static class Link extends SimpleChannelInboundHandler<String> {
    @Override protected void channelRead0(ChannelHandlerContext context, String line) {
      Channel terminal = server.channel(Long.parseLong(line));
      if (flags.contains("control")) {
        terminal.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
        return;
      }
      HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
      HttpUtil.setTransferEncodingChunked(head, true);
      terminal.write(head);
      terminal.writeAndFlush(new DefaultLastHttpContent(Unpooled.copiedBuffer("approved", UTF_8)));
    }
  }
  static Options options(Options options) { return options.framing(Framing.delimiter("\\r\\n\\r\\n".getBytes(UTF_8))).upstreamFraming(Framing.lines()); }
  static void build(ChannelPipeline pipeline) {
    if (CurrentStep.get().upstream() >= 0) { lines(pipeline).addLast(new Link()); return; }
    pipeline.addLast(new HttpRequestDecoder(), new HttpResponseEncoder(), new HttpObjectAggregator(4096), new SimpleChannelInboundHandler<FullHttpRequest>() {
      @Override protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) { server.upstream(0).writeAndFlush(CurrentStep.get().connection() + "\\n"); }
    });
  }
"""


def case(host):
    issuer, java = Upstream(lambda text: text), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    got = ask(connect(), "GET /statement HTTP/1.1\r\n\r", 5)
    return (
        got.startswith("HTTP/1.1 200") and len(issuer.socks) == 1,
        f"the terminal got {got}; the upstream was dialled {len(issuer.socks)} times; {java.said()}",
    )


run(case)
