# Limits on revocation

**Problem.** With the registrar's file alone, a model's review of 0.3.0 revoked 99 of 100 members, and honest authorities published the last one's ballot. Spares bounded replacements, and
nothing bounded revocations. The minimum turnout limits only an officer's close.

| option | result |
|---|---|
| A limit in the log's rule | Exact, but it changes which logs are valid, and so needs a new version. |
| No tally below a turnout | It withholds results that the authorities owe, and members who stay at home could cause that. |
| Workers ack only so many | Built first, and not exact. Each worker counted its own undecided revocations in memory, so a second worker, a restart or a liar let more through. With room for two, two workers logged four. |
| Sequencers vote for no block that could pass the cap | Exact, but a leader must count its uncommitted ancestors, and a liar's batch of a ballot and a revocation could never leave the pool. |
| **Sequencers drop what passes the cap** | Chosen: the spares or a tenth of the members. They already drop second ballots at that one place. Readers of the log set no limit, so its format and rule stay. |
| **Counters wait for their operators if most first codes are gone** | Chosen too. It covers replacements, which a small roll may have a spare each for, and a board with more than f liars. |

**Old blocks keep their meaning.** A replica makes its log again from committed blocks, and 0.3.0's may hold more revocations than the cap. Dropping those would
fork the log. So a payload now starts with a version, and the cap applies only to those that have one. No replica votes for the old form, or a lying leader
could use it. The simulator has such a leader.

**We first thought that an exact cap needs a new version of the log.** It needs only that those who write the log agree.

**A wrong guess.** A tenth of five members is none, and an existing test with no spares could revoke nobody. The cap is at least one.

**Counters count first codes, not amendments.** One member who loses her code three times puts no ballot at risk. The confirmation is taken only while the counter is waiting, so it cannot be
given in advance from a start script. It lives in memory, since the signed opening follows it to disk at once.
