"""With HttpServerCodec, a whole request that is answered in a later step resets its session.

The handler forwards each POST to the upstream, and writes the response when that answers. There
is no fault. With KIND=exception the handler throws, and exceptionCaught answers 400. CONTROL=1
has HttpRequestDecoder and HttpResponseEncoder in place of the codec.
"""
from nrig import Java, Upstream, ask_all, connect, run, tally

APP = """
  static class Switch extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      if (flags.contains("exception")) throw new IllegalArgumentException("no such card");
      server.upstream(0).writeAndFlush(CurrentStep.get().connection() + "\\n");
    }
    @Override public void exceptionCaught(ChannelHandlerContext context, Throwable cause) { answer(context.channel(), HttpResponseStatus.BAD_REQUEST); }
  }
  static void answer(Channel terminal, HttpResponseStatus status) {
    FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status);
    HttpUtil.setContentLength(response, 0);
    if (terminal != null) terminal.writeAndFlush(response);
  }
  static Options options(Options options) { return options.framing(Framing.delimiter("\\r\\n\\r\\n".getBytes(UTF_8))).upstreamFraming(Framing.lines()); }
  static void build(ChannelPipeline pipeline) {
    if (CurrentStep.get().upstream() >= 0) {
      lines(pipeline).addLast(new SimpleChannelInboundHandler<String>() {
        @Override protected void channelRead0(ChannelHandlerContext context, String line) { answer(server.channel(Long.parseLong(line)), HttpResponseStatus.OK); }
      });
      return;
    }
    if (flags.contains("control")) pipeline.addLast(new HttpRequestDecoder(), new HttpResponseEncoder()); else pipeline.addLast(new HttpServerCodec());
    pipeline.addLast(new HttpObjectAggregator(4096), new Switch());
  }
"""


def case(host):
    issuer, java = Upstream(lambda text: text), Java(host, APP, upstream=True)
    java.start()
    issuer.ready()
    got = ask_all(
        [connect() for _ in range(10)], "POST /pay?amount=100 HTTP/1.1\r\nContent-Length: 0\r\n\r"
    )
    return (
        all(each.startswith("HTTP/1.1") for each in got),
        f"ten requests: {tally(got)}; {java.said()}",
    )


run(case)
