package org.quorate.operations;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * How the election is doing. {@code quorate status}, its metrics and the desk all show this, and
 * judge nothing for themselves.
 *
 * @param authorities those that serve members and can count. After the deadline, only the latter
 * @param browsers empty until a browser's handshake has been tried
 */
public record Outlook(
    Service service,
    Margin authorities,
    Margin replicas,
    LineForecast line,
    BrowserReach browsers) {
  /** Whether members can vote. The desk's history stores the order, so add at the end. */
  public enum Service {
    /** Before the opening, it means that they could. */
    VOTING,
    /** Too few authorities or replicas work together. */
    STOPPED,
    /** No node answers. All are down, or this machine is cut off. */
    UNSEEN,
    /** The log is closed. */
    ENDED,
    /** It is closed, and enough authorities have opened. No node is needed any more. */
    COUNTED;

    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  Outlook with(BrowserReach tried) {
    return new Outlook(service, authorities, replicas, line, tried);
  }

  /** Whether one more failure would stop the voting or the count. */
  public boolean onLastMargin() {
    return service != Service.COUNTED && (authorities.usedUp() || replicas.usedUp());
  }

  /** Whether browsers refuse so many authorities that no member can vote in one. */
  public boolean shutsOutBrowsers() {
    long refused =
        browsers.authorities().stream().filter(j -> !authorities.failed().contains(j)).count();
    return service == Service.VOTING && refused > 0 && refused >= authorities.working();
  }

  /** Whether it goes on, and someone must act all the same. */
  public boolean needsAction() {
    return onLastMargin() || (shutsOutBrowsers() && !browsers.onOneMachine());
  }
}
