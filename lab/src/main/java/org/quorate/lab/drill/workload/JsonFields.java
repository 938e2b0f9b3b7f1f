package org.quorate.lab.drill.workload;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads one JSON object field by field, with errors that name the field and what it may hold. */
final class JsonFields {
  private final JsonNode object;
  private final Set<String> known = new TreeSet<>();

  private JsonFields(JsonNode object) {
    this.object = object;
  }

  /** Applies the reader, then refuses any field that it did not ask for. */
  static <T> T read(JsonNode node, Function<JsonFields, T> reader) {
    if (!node.isObject()) {
      throw new IllegalArgumentException("expected an object in braces");
    }
    JsonFields fields = new JsonFields(node);
    T value = reader.apply(fields);
    for (String name : node.propertyNames()) {
      if (!fields.known.contains(name)) {
        throw new IllegalArgumentException(
            "unknown field \"" + name + "\"; the fields are " + fields.known);
      }
    }
    return value;
  }

  static double number(JsonNode node, String name, double min, double max) {
    if (!node.isNumber() || !(node.doubleValue() >= min && node.doubleValue() <= max)) {
      throw new IllegalArgumentException(
          name + " must be a number from " + plain(min) + " to " + plain(max));
    }
    return node.doubleValue();
  }

  double number(String name, double min, double max) {
    return number(required(name), name, min, max);
  }

  double numberOrZero(String name, double max) {
    return has(name) ? number(name, 0, max) : 0;
  }

  @Nullable Double optionalNumber(String name, double max) {
    return has(name) ? number(name, 0, max) : null;
  }

  long integer(String name, long min, long max) {
    JsonNode node = required(name);
    if (!node.isNumber()
        || !node.canConvertToExactIntegral()
        || !node.canConvertToLong()
        || node.longValue() < min
        || node.longValue() > max) {
      throw new IllegalArgumentException(
          name + " must be a whole number from " + min + " to " + max);
    }
    return node.longValue();
  }

  boolean flag(String name) {
    JsonNode node = required(name);
    if (!node.isBoolean()) {
      throw new IllegalArgumentException(name + " must be true or false");
    }
    return node.booleanValue();
  }

  String text(String name) {
    JsonNode node = required(name);
    if (!node.isString()) {
      throw new IllegalArgumentException(name + " must be text in quotes");
    }
    return node.stringValue();
  }

  <T> List<T> list(String name, int min, int max, Function<JsonNode, T> reader) {
    JsonNode node = required(name);
    if (!node.isArray() || node.size() < min || node.size() > max) {
      throw new IllegalArgumentException(
          name + " must be a list of " + min + " to " + max + " items");
    }
    List<T> items = new ArrayList<>();
    for (JsonNode item : node) {
      try {
        items.add(reader.apply(item));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            name + ", item " + (items.size() + 1) + ": " + e.getMessage(), e);
      }
    }
    return List.copyOf(items);
  }

  <T> T object(String name, Function<JsonFields, T> reader) {
    return read(required(name), reader);
  }

  boolean has(String name) {
    known.add(name);
    return object.hasNonNull(name);
  }

  private JsonNode required(String name) {
    if (!has(name)) {
      throw new IllegalArgumentException("the field \"" + name + "\" is missing");
    }
    return object.get(name);
  }

  private static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
