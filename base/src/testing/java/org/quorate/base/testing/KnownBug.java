package org.quorate.base.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and fails every time because of an open bug. It
 * passes only by failing for that bug's reason, so the fix must take this mark away.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The name of the bug's file in journal/bugs, such as "B4". */
  String id();

  /** Text in the message of the failure, or of one of its causes. */
  String failsWith();
}
