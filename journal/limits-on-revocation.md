# Limits on revocation

**Problem.** With the registrar's file alone, a model's review of 0.3.0 revoked 99 of 100 members, and honest authorities published the last one's ballot. Spares bounded replacements, and
nothing bounded revocations. The minimum turnout limits only an officer's close.

| option | result |
|---|---|
| A limit in the log's rule | Exact, but it changes which logs are valid, and so needs a new version. |
| No tally below a turnout | It withholds results that the authorities owe, and members who stay at home could cause that. |
| **Replicas ack only so many** | Chosen: the spares or a tenth of the members. The log's format and rule stay. |
| **Counters wait for their operators if most first codes are gone** | Chosen too. It covers replacements, which a small roll may have a spare each for, and whatever gets past the cap. |

**The cap counts what is acked and undecided.** Otherwise revocations posted at once all pass at the same count. An ack never expires, since a lying replica may hold its certificate.
So near the cap, rival revocations can each hold some replicas' last place, and none is logged. That costs only revocations. At most 32 may be undecided, so that they cannot fill the room that
a worker has for ballots. A peer's revocation beyond the cap is refused without the penalty for invalid entries: an honest peer may be one entry behind.

The cap is not exact. Each worker counts its own undecided ones, in memory, so several workers, a restart or lying replicas can let some more through. The counters' check reads the log, and is exact.

**A wrong guess.** A tenth of five members is none, and an existing test with no spares could revoke nobody. The cap is at least one.

**Counters count first codes, not amendments.** One member who loses her code three times puts no ballot at risk. The confirmation is taken only while the counter is waiting, so it cannot be
given in advance from a start script. It lives in memory, since the signed opening follows it to disk at once.
