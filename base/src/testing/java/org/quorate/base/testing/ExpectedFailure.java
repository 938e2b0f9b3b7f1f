package org.quorate.base.testing;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.fail;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Runs the tests that are marked {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
    KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
    expect(bug.id(), bug.failsWith(), test::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
    interceptTestMethod(test, call, context);
  }

  static void expect(String bug, String reason, Executable test) {
    assertFalse(reason.isBlank(), "the mark of " + bug + " gives no reason");
    try {
      test.execute();
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause.toString().contains(reason)) {
          return;
        }
      }
      fail("the test of " + bug + " failed, but not with \"" + reason + "\"", failure);
    }
    fail("the test of " + bug + " passed. If the bug is fixed, take its mark away");
  }
}
