package holdfast.netty;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a handler's field as part of its session. A step saves the field when it commits, an undone
 * step sets it back, and a restart loads it before handlerAdded.
 *
 * <p>It holds an immutable value, and each change assigns a new one: a number, text, time or enum,
 * a collection from List.of(), Map.copyOf() and their kin, or a Serializable record of those. It is
 * stored under the handler's name in the pipeline, or else the name of its class, followed by a dot
 * and the field's name.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface Kept {}
