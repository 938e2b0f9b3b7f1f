package org.quorate.cli;

import java.util.List;

/** A service by which a jar that may be absent, such as the lab's, adds commands. */
public interface MoreCommands {
  List<Class<?>> commands();
}
