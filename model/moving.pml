/*
 * An operator's hold while her authority is moved, rebuilt or put back, for Spin. extending.pml takes the hold
 * to be safe once it is stored. docs/spec/closing-model.md has the properties.
 *
 * She gives three holds, for either of two times or for none. Another counter hears each. Her clock is always
 * behind, so only what a command has seen orders its stances.
 *
 * -D picks at most one planted fault (FAULT_*). With a fault, ONLY names the one property that is checked.
 */

#ifndef ONLY
#define ONLY 0
#endif
#define PROPERTY(number, holds) \
  if :: (holds) || (ONLY && ONLY != number) :: else -> broken = number; assert(broken != number) fi

#define NONE 2
#define UNKNOWN 255
#define max(a, b) ((a) > (b) -> (a) : (b))

/* A stance is 0 if there is none, and otherwise twice its date, plus 1 if it waives. So the latest is the largest. */
#define waives(s) ((s) & 1)
#define standsBy(s) ((s) > 0 && !waives(s))
#define waiver(s) ((s) | 1)
#define signing(s) (waiver(s) + 1)

typedef Machine {
  byte number;   /* of the hold; 0 while it is unset */
  byte until = NONE;
  byte followed = UNKNOWN;
  byte stance[2] /* in the data folder */
}
Machine own, backup;
byte folder[2], other[2];
bool up;

byte broken, given;
byte wanted = NONE;
bool everPutBack;
hidden byte t, latest;

#ifdef FAULT_HOLD_ALONE
#define waitsFor(t) (own.number > 0 -> own.until == t : other[t] > 0)
#else
#define waitsFor(t) (standsBy(own.stance[t]) || (own.number > 0 -> own.until == t : other[t] > 0 && !waives(own.stance[t])))
#endif

#ifdef FAULT_ANY_HOLD_WAIVES
#define isNew true
#else
#define isNew (own.number > own.followed)
#endif

inline copy(to, from) {
  to.number = from.number; to.until = from.until; to.followed = from.followed;
  to.stance[0] = from.stance[0]; to.stance[1] = from.stance[1]
}

/* At a start it also reads the election folder, whose news no hold of an earlier run can have seen. */
inline follow(starts) {
  for (t : 0 .. 1) {
    latest = (starts -> max(own.stance[t], folder[t]) : own.stance[t]);
    if
    :: own.number > 0 && own.until == t && waives(latest) -> latest = signing(latest)
    :: own.number > 0 && own.until != t && other[t] > 0 && (latest == 0 || (isNew && latest == own.stance[t])) ->
      latest = waiver(latest)
    :: else
    fi;
    own.stance[t] = latest
  }
  own.followed = own.number
}

inline extend(time) {
  given++; wanted = time;
  own.number++; own.until = time;
  if :: up -> follow(false) :: else fi;
  for (t : 0 .. 1) {
    latest = max(max(folder[t], other[t]), (up -> own.stance[t] : 0));
    latest = (t == time -> signing(latest) : (latest > 0 -> waiver(latest) : 0));
    folder[t] = latest; other[t] = latest;
    own.stance[t] = (up -> latest : own.stance[t])
  }
  skip
}

inline exchange() {
  for (t : 0 .. 1) { latest = max(own.stance[t], other[t]); own.stance[t] = latest; other[t] = latest }
  follow(false)
}

active proctype authority() {
  do
  :: d_step { given < 3 -> extend(0) }
  :: d_step { given < 3 -> extend(1) }
  :: d_step { given < 3 -> extend(NONE) }
  :: d_step { up -> up = false }
  :: d_step { !up -> up = true; follow(true) }
  :: d_step { copy(backup, own) }
  :: d_step { !up -> copy(own, backup); everPutBack = true }
  :: d_step { !up -> own.number = 0; own.until = NONE }
  :: d_step { !up -> own.followed = UNKNOWN; own.stance[0] = 0; own.stance[1] = 0 }
  :: d_step { !up -> folder[0] = 0; folder[1] = 0 }
  /* It hears the others before it agrees to close. An old hold may delay that, until she gives another. */
  :: d_step { up -> exchange();
       PROPERTY(13, wanted == NONE || waitsFor(wanted));
       PROPERTY(6, everPutBack || ((wanted == 0 || !waitsFor(0)) && (wanted == 1 || !waitsFor(1)))) }
  od
}
