package org.quorate.base;

/**
 * The switch for the front door at which members wait before their handshakes. It keeps a server at
 * its full rate, and its members in order, under any overload. It is off because the voting page
 * still expects the older door's beats. Turn it on for Java's members and for drills, with {@code
 * QUORATE_DOOR=new} or {@code -Dquorate.door=new}, in every process. See journal/front-door.md.
 */
public final class NewDoor {
  private static final String PROPERTY = "quorate.door";
  private static final String ON = "new";

  /** Closing it puts the switch back. */
  public interface Setting extends AutoCloseable {
    @Override
    void close();
  }

  private NewDoor() {}

  /** Nodes, ports and clients ask once, as they are built. */
  public static boolean isOn() {
    return ON.equals(
        System.getProperty(PROPERTY, System.getenv().getOrDefault("QUORATE_DOOR", ON)));
  }

  /** Turns it on for this process, and for the drills' processes that this one starts. */
  public static Setting turnedOn() {
    String before = System.setProperty(PROPERTY, ON);
    return () -> System.getProperties().compute(PROPERTY, (_, _) -> before);
  }
}
