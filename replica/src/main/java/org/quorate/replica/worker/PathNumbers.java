package org.quorate.replica.worker;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.quorate.net.Request;

/** Reads the decimal numbers at the end of a request's path. */
public final class PathNumbers {
  private static final Pattern SEPARATOR = Pattern.compile("[/,]");
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,15}");

  private PathNumbers() {}

  /** All of them, whether slashes or commas part them. */
  public static long[] after(String prefix, Request request) {
    String[] parts = SEPARATOR.split(request.path().substring(prefix.length()), -1);
    if (!Arrays.stream(parts).allMatch(part -> NUMBER.matcher(part).matches())) {
      throw new IllegalArgumentException("expected whole numbers after " + prefix);
    }
    return Arrays.stream(parts).mapToLong(Long::parseLong).toArray();
  }

  public static long[] after(String prefix, Request request, int count) {
    long[] numbers = after(prefix, request);
    if (numbers.length != count) {
      throw new IllegalArgumentException("expected " + count + " numbers after " + prefix);
    }
    return numbers;
  }
}
