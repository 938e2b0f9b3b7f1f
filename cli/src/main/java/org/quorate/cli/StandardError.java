package org.quorate.cli;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;

/**
 * The JVM warns of the Vector API before any of our code runs, and no option stops that. So the
 * launcher starts it with a filter as its standard error, and passes the real one as another
 * descriptor. Taking that back ends the filter, and keeps our messages in order with our output.
 */
final class StandardError {
  private static final int STDERR = 2;

  private StandardError() {}

  @SuppressWarnings("restricted")
  static void takeBack() {
    Integer real = Integer.getInteger("quorate.stderr");
    if (real != null) {
      Linker linker = Linker.nativeLinker();
      var twoInts =
          FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
      try {
        int _ =
            (int)
                linker
                    .downcallHandle(linker.defaultLookup().findOrThrow("dup2"), twoInts)
                    .invokeExact((int) real, STDERR);
      } catch (Throwable e) {
        // The filter stays, and passes everything else on.
      }
    }
  }
}
