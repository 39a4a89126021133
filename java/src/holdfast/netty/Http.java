package holdfast.netty;

import static java.util.stream.Collectors.joining;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Queue;

/** What Netty's HTTP codecs need. The application may lack their jar, so ask before any use. */
final class Http {
  private Http() {}

  /** The head of a request or response, or null if the message is none. */
  static Object copyHead(Object message) {
    if (message.getClass() == DefaultHttpResponse.class) {
      var head = (DefaultHttpResponse) message;
      return new DefaultHttpResponse(head.protocolVersion(), head.status(), head.headers().copy());
    }
    if (message.getClass() != DefaultHttpRequest.class) return null;
    var head = (DefaultHttpRequest) message;
    return new DefaultHttpRequest(
        head.protocolVersion(), head.method(), head.uri(), head.headers().copy());
  }

  /** The methods of the requests that a server's codec has yet to answer, or null for none. */
  static String describe(Queue<?> methods) {
    return methods.isEmpty() ? null : methods.stream().map(Object::toString).collect(joining(" "));
  }

  @SuppressWarnings("unchecked")
  static void refill(Queue<?> methods, String described) {
    methods.clear();
    if (described == null) return;
    for (String name : described.split(" "))
      ((Queue<HttpMethod>) methods).add(HttpMethod.valueOf(name));
  }
}
