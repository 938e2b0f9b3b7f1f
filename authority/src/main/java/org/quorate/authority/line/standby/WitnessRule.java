package org.quorate.authority.line.standby;

import static org.quorate.protocol.line.CastingLimits.AGREEMENT;
import static org.quorate.protocol.line.CastingLimits.SILENT;

import java.util.ArrayList;
import java.util.List;
import org.quorate.authority.line.DeliveryRule;
import org.quorate.authority.line.Detector;
import org.quorate.authority.line.Order;

/**
 * A member's code reads a standby slot's share. So the sealer leaves an authority out only if t of
 * the notes that it hands her name that authority, and those wait until it is silent.
 *
 * @param needed how many authorities' masks a ballot takes
 */
public record WitnessRule(int threshold, int needed) implements DeliveryRule {
  /** Handshakes yield to any line, since a server that falls behind can cost standby slots. */
  private static final Limits LIMITS =
      new Limits(SILENT, SILENT, SILENT + AGREEMENT, Integer.MAX_VALUE, 0);

  /** How far behind an authority is when orders stop waiting for it, once enough notes name it. */
  private static final int FAR_BEHIND = SILENT / 3;

  @Override
  public Limits limits() {
    return LIMITS;
  }

  @Override
  public Decision decide(Order<?> order, Detector<?> detector, long now) {
    List<Integer> leftOut = new ArrayList<>();
    boolean agreed = false;
    for (int j : order.wanted) {
      if (order.isAnsweredBy(j)) {
        continue;
      }
      if (mayLeaveOut(order, j, leftOut)
          && (detector.behind(j) > FAR_BEHIND || detector.givesBadMasks(j, now))) {
        leftOut.add(j);
      } else if (order.isForSession() && !order.isRepeat() && isNewlySilent(order, detector, j)) {
        agreed = true;
      } else if (detector.silentFor(j, now) < AGREEMENT) {
        // The others may yet come to agree.
        return Decision.WAIT;
      }
    }
    if (agreed) {
      // New notes will name it. That costs far less than her finding out for herself.
      return new Decision.Repeat();
    }
    if (!order.isForSession()) {
      return new Decision.Deliver(order.withheld());
    }
    for (int j : order.wanted) {
      if (order.isAnsweredBy(j)
          && mayLeaveOut(order, j, leftOut)
          && detector.givesBadMasks(j, now)) {
        leftOut.add(j);
      }
    }
    return new Decision.Deliver(leftOut);
  }

  private boolean mayLeaveOut(Order<?> order, int authority, List<Integer> leftOut) {
    return order.isForSession()
        && order.timesNamed(authority) >= threshold
        && order.wanted.size() - leftOut.size() > needed;
  }

  /** The order's notes were written before their authors found this one silent. */
  private boolean isNewlySilent(Order<?> order, Detector<?> detector, int authority) {
    return order.timesNamed(authority) < threshold
        && detector.behind(authority) > FAR_BEHIND
        && detector.isAgreedSilent(authority);
  }
}
