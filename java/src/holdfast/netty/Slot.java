package holdfast.netty;

import java.lang.reflect.Field;

/** One object's field, which has been made accessible, and the name that it is known by. */
record Slot(String name, Object owner, Field field) {
  static Object read(Object owner, Field field) {
    return new Slot(field.getName(), owner, field).get();
  }

  Object get() {
    try {
      return field.get(owner);
    } catch (IllegalAccessException closed) {
      throw new Refusal(name + " cannot be read", closed);
    }
  }

  void set(Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException | IllegalArgumentException unfit) {
      throw new Refusal(name + " cannot take its stored value", unfit);
    }
  }
}
