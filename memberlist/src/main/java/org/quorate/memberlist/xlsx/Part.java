package org.quorate.memberlist.xlsx;

import com.fasterxml.aalto.stax.InputFactoryImpl;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.io.input.BoundedInputStream;

/** One XML file in a workbook, read as a stream. Names are compared without their namespaces. */
final class Part implements AutoCloseable {
  private static final int MAX_DEPTH = 64;

  /** How a workbook writes a character that XML cannot hold, such as a carriage return. */
  private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");

  private final InputStream in;
  private final XMLStreamReader xml;
  private int depth;

  /** Reads no more than the size that the archive declares, which may be false. */
  Part(ZipFile zip, String name) throws IOException, XMLStreamException {
    ZipEntry entry = find(zip, name).orElseThrow(() -> new IOException("there is no " + name));
    in =
        BoundedInputStream.builder()
            .setInputStream(zip.getInputStream(entry))
            .setMaxCount(entry.getSize())
            .get();
    XMLInputFactory factory = new InputFactoryImpl();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    xml = factory.createXMLStreamReader(in);
  }

  static Optional<? extends ZipEntry> find(ZipFile zip, String name) {
    return zip.stream()
        .filter(e -> e.getName().replace('\\', '/').equalsIgnoreCase(name))
        .findFirst();
  }

  /** How many elements are open, the current one included. */
  int depth() {
    return depth;
  }

  /** Moves to the next element inside the one at this depth, or to the end of that one. */
  boolean nextWithin(int outer) throws XMLStreamException {
    while (depth >= outer && xml.hasNext()) {
      int event = xml.next();
      if (event == XMLStreamConstants.START_ELEMENT) {
        if (++depth > MAX_DEPTH) {
          throw new XMLStreamException("the elements nest too deep");
        }
        return true;
      }
      depth -= event == XMLStreamConstants.END_ELEMENT ? 1 : 0;
    }
    return false;
  }

  /** Moves to the next element of this name anywhere in the rest of the file. */
  boolean next(String name) throws XMLStreamException {
    while (nextWithin(0)) {
      if (is(name)) {
        return true;
      }
    }
    return false;
  }

  boolean is(String name) {
    return xml.getLocalName().equals(name);
  }

  /** Empty if it is absent. */
  String attribute(String name) {
    for (int i = 0; i < xml.getAttributeCount(); i++) {
      if (xml.getAttributeLocalName(i).equals(name)) {
        return xml.getAttributeValue(i);
      }
    }
    return "";
  }

  boolean flag(String name) {
    String value = attribute(name);
    return value.equals("1") || value.equals("true");
  }

  int number(String name, int otherwise) {
    String value = attribute(name);
    return value.isEmpty() ? otherwise : Integer.parseInt(value);
  }

  /** Reads the current element, which holds only text. */
  String text() throws XMLStreamException {
    String text = xml.getElementText();
    depth--;
    return text.contains("_x")
        ? ESCAPE
            .matcher(text)
            .replaceAll(
                found ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(found.group(1), 16))))
        : text;
  }

  /** Reads the current element, a string of styled runs, without its guides to pronunciation. */
  String runs() throws XMLStreamException {
    StringBuilder text = new StringBuilder();
    boolean guide = false;
    for (int outer = depth; nextWithin(outer); ) {
      guide = depth == outer + 1 ? is("rPh") : guide;
      if (is("t") && !guide) {
        text.append(text());
      }
    }
    return text.toString();
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
