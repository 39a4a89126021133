package holdfast.netty;

/** Adds the methods of ChannelInboundInvoker, which a pipeline and a context have. */
abstract class Duplex<T> extends Outbound<T> {
  public T fireChannelRegistered() { return pass(Event.REGISTERED, null, null); }

  public T fireChannelUnregistered() { return pass(Event.UNREGISTERED, null, null); }

  public T fireChannelActive() { return pass(Event.ACTIVE, null, null); }

  public T fireChannelInactive() { return pass(Event.INACTIVE, null, null); }

  public T fireChannelRead(Object message) { return pass(Event.MESSAGE, message, null); }

  public T fireChannelReadComplete() { return pass(Event.READ_COMPLETE, null, null); }

  public T fireUserEventTriggered(Object event) { return pass(Event.USER, event, null); }

  public T fireChannelWritabilityChanged() { return pass(Event.WRITABILITY, null, null); }

  public T fireExceptionCaught(Throwable cause) { return pass(Event.EXCEPTION, cause, null); }
}
