import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import holdfast.netty.CurrentStep;
import holdfast.netty.HoldfastEventLoop;
import holdfast.netty.Kept;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageCodec;
import io.netty.handler.codec.DelimiterBasedFrameDecoder;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.handler.codec.MessageToMessageEncoder;
import io.netty.handler.codec.string.StringDecoder;
import io.netty.handler.codec.string.StringEncoder;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The handlers that stand before those of {@link Tills}, by variant. */
final class Codecs {
  private static volatile boolean hasRung;

  private Codecs() {}

  /** From now on a timer ends each saved batch. */
  static void ring() { hasRung = true; }

  static void addTo(ChannelPipeline pipeline, List<String> variants, boolean isUpstream) {
    Idlers.addTo(pipeline, variants);
    if (variants.contains("chunked")) pipeline.addLast(new ChunkedWriteHandler());
    if (variants.contains("sums") || variants.contains("json")) {
      pipeline.addLast(new StringEncoder());
      Keepers.addDecodersOfBytesTo(pipeline, variants);
      return;
    }
    if (variants.contains("codec")) {
      pipeline.addLast(new Records());
    } else if (variants.contains("combined")) {
      var records = new DelimiterBasedFrameDecoder(
          100, Unpooled.copiedBuffer(";\n", UTF_8), Unpooled.copiedBuffer(";", UTF_8));
      pipeline.addLast(new CombinedChannelDuplexHandler<>(records, new StringEncoder()));
    } else {
      pipeline.addLast(new LineBasedFrameDecoder(1 << 20));
    }
    pipeline.addLast(new StringDecoder(), new StringEncoder(), new FirstOfList());
    addOwnTo(pipeline, variants, isUpstream);
    Keepers.addTo(pipeline, variants);
  }

  private static void addOwnTo(
      ChannelPipeline pipeline, List<String> variants, boolean isUpstream) {
    if (isUpstream && variants.contains("numbers")) pipeline.addLast(new Numbers());
    if (variants.contains("dialect")) pipeline.addLast(new Dialect());
    if (variants.contains("eager")) pipeline.addLast(new EagerQueue());
    if (variants.contains("batches")) pipeline.addLast(new Batches());
    if (variants.contains("last")) pipeline.addLast(new AnsweredBatches());
    if (variants.contains("saves")) pipeline.addLast(new SavedBatches(variants), new Relay());
    if (variants.contains("filter")) pipeline.addLast(new Payments(), new Filter());
    if (variants.contains("shared-filter")) pipeline.addLast(new Payments(), new SharedFilter());
  }

  static void finishBatchLater(HoldfastEventLoop loop) {
    loop.begin(()
                   -> Batches.lastToGather.fireChannelRead(
                       ((Batches) Batches.lastToGather.handler()).finish()));
  }

  /** Each record ends with a semicolon, which a line's end may follow. */
  private static final class Records extends ByteToMessageCodec<StringBuilder> {
    @Override
    protected void encode(ChannelHandlerContext context, StringBuilder text, ByteBuf out) {
      out.writeCharSequence(text, UTF_8);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      int size = in.bytesBefore((byte) ';');
      if (size < 0) return;
      out.add(in.readCharSequence(size, UTF_8).toString());
      in.skipBytes(in.readableBytes() == 2 ? 2 : 1);
    }
  }

  /** It throws for an empty list. */
  static final class FirstOfList extends MessageToMessageEncoder<List<String>> {
    @Override
    protected void encode(ChannelHandlerContext context, List<String> list, List<Object> out) {
      out.add(list.get(0));
    }
  }

  /** It throws for a list, as a library for JSON may. */
  static final class Unwritable extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
        throws IOException {
      if (message instanceof List) throw new IOException("no list can be written");
      context.write(message, promise);
    }
  }

  /** It loads a field from the state, and saves nothing. */
  private static final class Dialect extends MessageToMessageDecoder<String> {
    private transient String prefix;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      prefix = new String(CurrentStep.get().state(), UTF_8);
      context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      out.add(prefix + line);
    }
  }

  /** It keeps writes until a flush or a read, and says at once that they have succeeded. */
  private static final class EagerQueue extends ChannelDuplexHandler {
    private final transient List<Object> queue = new ArrayList<>();

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      flush(context);
      System.out.println("emptied");
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      queue.add(message);
      promise.trySuccess();
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      queue.forEach(context::write);
      queue.clear();
      context.flush();
    }
  }

  private static final class Numbers extends MessageToMessageEncoder<String> {
    @Kept private int number;

    @Override
    protected void encode(ChannelHandlerContext context, String text, List<Object> out) {
      out.add(++number + " " + text);
    }
  }

  private static final class Payments extends SimpleChannelInboundHandler<String> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, String line) {
      if (line.equals("pay")) {
        System.out.println("booked");
        context.writeAndFlush("paid\n");
      } else {
        context.fireChannelRead(line);
      }
    }
  }

  /** It takes the first line as a sign-on, drops heartbeats, and has no fields. */
  private static class Filter extends MessageToMessageDecoder<String> {
    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (CurrentStep.get().state().length == 0) {
        CurrentStep.get().setState(line.getBytes(UTF_8));
        context.writeAndFlush("welcome\n");
      } else if (!line.equals("ping")) {
        out.add(line);
      }
    }
  }

  @ChannelHandler.Sharable
  private static final class SharedFilter extends Filter {}

  /** As {@link Batches}, with a copy of its field in the state. */
  private static final class SavedBatches extends MessageToMessageDecoder<String> {
    private final boolean isTimed;
    /** Whether its timer goes round the handlers beside it, as if it booked the batch itself. */
    private final boolean books;
    private final boolean loadsWhenAdded;
    @Kept private String batch;

    SavedBatches(List<String> variants) {
      isTimed = variants.contains("timed");
      books = variants.contains("books");
      loadsWhenAdded = variants.contains("loads-when-added");
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      if (loadsWhenAdded) batch = new String(CurrentStep.get().state(), UTF_8);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (!loadsWhenAdded) batch = new String(CurrentStep.get().state(), UTF_8);
      Runnable timer = () -> finishIfRung(context);
      if (isTimed) context.executor().scheduleWithFixedDelay(timer, 50, 50, MILLISECONDS);
      context.fireChannelActive();
    }

    private void finishIfRung(ChannelHandlerContext context) {
      if (!hasRung || batch.isEmpty()) return;
      CurrentStep.get().setState(new byte[0]);
      (books ? context.pipeline().context(Relay.class) : context).fireChannelRead(batch);
      batch = "";
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      batch += line;
      if (line.endsWith(",")) {
        System.out.println("saved " + batch);
      } else {
        System.out.println("passed " + batch);
        out.add(batch);
        batch = "";
      }
      CurrentStep.get().setState(batch.getBytes(UTF_8));
    }
  }

  private static final class Relay extends ChannelInboundHandlerAdapter {}

  /** As {@link Batches}, for the end of a pipeline. It echoes each batch. */
  private static final class AnsweredBatches extends MessageToMessageDecoder<String> {
    @Kept private String batch = "";

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush("hello\n");
    }

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      batch += line;
      System.out.println("has " + batch);
      if (line.endsWith(",")) return;
      context.writeAndFlush(batch + "\n");
      batch = "";
    }
  }

  /** A line that ends with a comma goes on in the next. */
  private static final class Batches extends MessageToMessageDecoder<String> {
    private static ChannelHandlerContext lastToGather;
    @Kept private List<String> lines = List.of();

    @Override
    protected void decode(ChannelHandlerContext context, String line, List<Object> out) {
      if (line.equals("ping")) {
        context.writeAndFlush("pong\n");
        return;
      }
      if (line.equals("say beat")) {
        out.add(line);
        return;
      }
      if (line.endsWith("ack,")) context.writeAndFlush("ack\n");
      lines = Totals.plus(lines, line.replace("ack,", ""));
      if (line.endsWith(",")) {
        lastToGather = context;
        System.out.println("gathered " + lines.size());
      } else {
        out.add(finish());
      }
    }

    private String finish() {
      String batch = String.join("", lines);
      lines = List.of();
      return batch;
    }
  }
}
