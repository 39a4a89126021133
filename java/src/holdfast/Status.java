package holdfast;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Why a call failed or a connection ended.
 *
 * @param code a {@code holdfast_status} of holdfast.h, a negative errno, or zero
 */
public record Status(int code) {
  public static final Status NO_DAEMON = new Status(1);
  public static final Status STORE_TAKEN = new Status(6);
  public static final Status STANDING_BY = new Status(7);
  public static final Status FENCED = new Status(8);
  public static final Status STORE_REFUSED = new Status(22);
  public static final Status FINISHED = new Status(64);
  public static final Status RESET_BY_PEER = new Status(66);
  public static final Status ABORTED = new Status(67);
  public static final Status HOLD_EXPIRED = new Status(69);
  public static final Status MESSAGE_TOO_LONG = new Status(79);

  @Override
  public String toString() {
    return new String(Native.statusMessage(code), UTF_8);
  }
}
