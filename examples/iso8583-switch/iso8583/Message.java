package iso8583;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;

/**
 * A message in the style of ISO 8583: a type of four digits, a bitmap of eight bytes, and the
 * fields that the bitmap names, in ASCII. On the wire, a length of two bytes goes before it.
 */
record Message(String type, Map<Field, String> fields) {
  static final String PAYMENT = "0200";
  static final String ANSWER = "0210";
  static final String REVERSAL = "0420";
  static final String REVERSED = "0430";

  static final String APPROVED = "00";
  static final String INVALID = "12";
  static final String NO_FUNDS = "51";
  static final String TIMED_OUT = "68";
  static final String NO_ISSUER = "91";

  static final int PREFIX = 2;
  static final int LONGEST = 256;

  enum Field {
    AMOUNT(4, 12),
    /** The terminal's own number for the payment. */
    TRACE(11, 6),
    /** The switch's number for it. */
    REFERENCE(37, 12),
    CODE(39, 2),
    TERMINAL(41, 8);

    private static final Field[] ALL = values();
    private final long bit;
    private final int width;

    Field(int number, int width) {
      this.bit = 1L << (Long.SIZE - number);
      this.width = width;
    }
  }

  Message(String type) { this(type, new EnumMap<>(Field.class)); }

  /** Throws IllegalArgumentException for anything but one whole message. */
  static Message decode(ByteBuffer bytes) {
    try {
      Message message = new Message(text(bytes, PAYMENT.length()));
      long bitmap = bytes.getLong();
      for (Field field : Field.ALL) {
        if ((bitmap & field.bit) != 0) message.fields.put(field, text(bytes, field.width));
        bitmap &= ~field.bit;
      }
      if (bitmap != 0 || bytes.hasRemaining()) throw new IllegalArgumentException("unknown field");
      return message;
    } catch (BufferUnderflowException cause) {
      throw new IllegalArgumentException("the message is cut short", cause);
    }
  }

  static Message ofFrame(byte[] frame) {
    return decode(ByteBuffer.wrap(frame, PREFIX, frame.length - PREFIX));
  }

  byte[] frame() {
    byte[] body = body();
    return ByteBuffer.allocate(PREFIX + body.length)
        .putShort((short) body.length)
        .put(body)
        .array();
  }

  byte[] body() {
    int size = type.length() + Long.BYTES;
    long bitmap = 0;
    for (Field field : fields.keySet()) {
      size += field.width;
      bitmap |= field.bit;
    }
    ByteBuffer body = ByteBuffer.allocate(size).put(type.getBytes(US_ASCII)).putLong(bitmap);
    for (String value : fields.values()) body.put(value.getBytes(US_ASCII));
    return body.array();
  }

  String get(Field field) {
    String value = fields.get(field);
    if (value == null) throw new IllegalArgumentException("the message has no " + field);
    return value;
  }

  Message as(String otherType) { return new Message(otherType, fields); }

  /** A copy with that field, filled with zeros on the left. */
  Message with(Field field, String value) {
    Map<Field, String> more = new EnumMap<>(fields);
    more.put(field, "0".repeat(field.width - value.length()).concat(value));
    return new Message(type, more);
  }

  Message answer(String code) { return as(ANSWER).with(Field.CODE, code); }

  boolean approves() { return type.equals(ANSWER) && get(Field.CODE).equals(APPROVED); }

  /** What names a payment in the issuer's ledger and in a terminal's journal. */
  String describe() {
    return String.join(" ", get(Field.TERMINAL), get(Field.TRACE), get(Field.AMOUNT));
  }

  private static String text(ByteBuffer bytes, int size) {
    byte[] text = new byte[size];
    bytes.get(text);
    return new String(text, US_ASCII);
  }
}
