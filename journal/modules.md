# Modules, names, and what is written twice

Release 0.2.0 had no cycles and short files, but a newcomer could not tell its design from its folders. `election`, `wire`,
`authority` and `voter` each had several jobs. About 8,400 lines of liars, forgers and drills were on every node's class path.
There were three byte codecs, two rate limiters, three helpers that unwrap futures and five atomic renames. Over 20 class names
recurred, and "booth" meant four things.

## The layout

`ModuleRulesTest` enforces the arrows, since Maven alone allows whatever comes in transitively.

| module | job | may use, with what those use |
|---|---|---|
| `base` | the byte codec, durable files, the checksummed log, batching, limits | nothing |
| `group`, `consensus`, `net` | arithmetic; the BFT state machine; transport | `base` |
| `tlog` | log formats | `group` |
| `protocol` | ballots and the tally, as pure functions | `group`, `tlog` |
| `election` | the definition, keys, roll and their files | `protocol`, `net` |
| `client` | reading the log, posting to it, casting, the terminal and the site | `election` |
| `replica` | `worker` and `sequencer` | `client`, `consensus` |
| `authority` | `issuing` masks and `counting`, which do not use each other | `client` |
| `audit` | verifying, mirroring, monitoring | `client` |
| `organiser` | member lists, codes, mail, set-up, the result | `audit` |
| `cli` | the `quorate` command | all of the above |
| `lab` | drills, liars, experiments, benchmarks, fuzzing | anything; nothing uses it |

## Where it departs from the plan

- **`election` uses `net`.** The plan had it on `protocol` alone. But a party's keyring holds its TLS identity, which `net` defines.
- **`Metrics` stays in `net`**, not `base`. `Routes` serves and feeds it, and in `base` it would put Micrometer under the pure modules.
- **The site is in `client`**, not `organiser`. The page is the members' other client, and needs only a manifest.
- **`replica` uses `client`.** A worker that restores a log or repairs a file reads the record as any reader does.
- **`tlog` uses `group`**, which verifies its Ed25519 signatures.
- **The lab's commands join by a `ServiceLoader`** (`MoreCommands`). So `cli` names no class of the lab, and its jar can be deleted.

## Fixtures

Tests need throwaway elections that hold every key, and so does the lab. In 0.3.0 those classes lay in `lab`, and eight modules'
tests compiled their sources again. That was a cycle which Maven could not see. The options were:

| option | why not |
|---|---|
| test-jars | The lab ships these classes, so every build of the product would have to compile tests. |
| a fixture module above `election` | The tests of `protocol` and `election` need it too, and would have to leave their modules. |
| keep them in the product's jars | Forgers would be on every node's class path. |

So a fixture lies in `src/fixtures` of the lowest module that it needs: `protocol`, `election` or `cli`. It is compiled once, with
that module, and packed in a second jar with the classifier `fixtures`. Its package is still under `org.quorate.lab`, so
`ModuleRulesTest` forbids the product to use it, and `scripts/check-release` finds it if it gets into a node's jar.

## Rooms

A room is a package within a module. `organiser` had 58 files in one, `protocol` about 100, and `client/reading` also held writers.
We split them by a table of every use of a name, taken from the compiler. It showed what each split would make public before we made it.

`protocol` was the hard one. Splitting by subject alone would have made an authority's signing key public, since the manifest, the
log's entries and the openings all sign with it. They now take an `AuthoritySigner`, which signs and shows no key. About 120 names
did become public. They are encodings, sizes, labels, bases and the verifier's equations.

`masking` stays one large room. The voter, the sealer, the issuer of masks, the standby tables and the private sums share `Mask`, the
mask seed and the sessions' states. A boundary between them would have to show those to everyone. The same split hides them from the
protocol's other classes, and lets only `ballot` make a `VerifiedBallot`. `ModuleRulesTest` checks that the rooms point one way.

## Once each

| logic | where |
|---|---|
| big-endian fields | `ByteReader` and `ByteWriter`. `Format` adds the protocol's header, and `FieldCodec` its scalars, heads and times. |
| rate limits | `TokenBucket`. `RateLimit`, `Quota` and `RetryBudget` are policies over it. |
| resting a peer that has failed | `Backoff` |
| a usual wait | A median: `RunningMedian` where samples come by the thousand (posts, acks), and `RecentMedian` where they are few (rounds, reads, downloads) |
| a member's hedged request | `Errand` |
| a future's failure | `Futures` |
| atomic rename | `PendingFile` |
| checksummed log | `RecordLog`, and `Checksum` for other files |

The two codecs had a trap: both had `list(n, …)`, where one meant exactly n items and the other a count of at most n, read from the
bytes. These are now `list` and `countedList`. The sequencer's writer also cut a number that did not fit its field, where the
protocol's refused it. The stricter rule stayed. The frozen vectors show that no byte changed.

## Pairs that stay

- The audit's copy of the log's rule, the second verifier and `lab/independent` are checks on the rest, so they share nothing with it.
- `FirstFormatSegment` reads 0.2.0's batch files, whose framing is not `RecordLog`'s. It never writes.
- The registrar's `Register` and the mail's `SentLog` are lines of text. The register overwrites a spare's secret in place, which an
  append-only log cannot do, and the sent log has no checksums.
- Four classes rest a slow peer. `Backoff` holds what they share: the doubling, its limit, and how good answers work faults off. We first thought that too little to share,
  but the copies had drifted: a failed read made the next rest four times as long, where its comment said twice. What a fault is stays with each, since each has other evidence:

  | class | a fault is | the rest is measured in | it ends by |
  |---|---|---|---|
  | `SourceHealth` | a failed read | time | one request let through |
  | `WorkerRecord` | a late ack | time | four trials on which nothing depends |
  | `Leaders` | a wasted turn, from the second | time-outs | itself |
  | `BoardLinks` | a post held while others are served | receipts, and at most f links rest | one post served alone |

- `Detector` and `PeerPorts` rest nobody. The first probes all the time and asks who is behind the other authorities. The second only asks a holder last for 3 s after it failed.
- The two medians stay two. The exact one sorts its window for each sample, and a window of a few would follow one slow batch of posts. The running one needs
  dozens of samples to move, and a reader or a quiet board has too few.
- Three requests are hedged besides the member's `Errand`, and no two end alike. `PublicRecord` blocks a thread and takes the first answer that it can check.
  `OpenPosts` keeps thousands of posts on shared windows, and believes a refusal only from f + 1 replicas. `BatchCertifier` needs a quorum of answers, not one.
  `Errand` must match the page's TypeScript step for step.
- The launcher and `LabCommands` both name the lab's commands, since the launcher must explain a missing lab folder. A test holds them equal.
- The field and vector arithmetic is unrolled by limb, for speed.
- What else a duplicate finder shows is declaration, not logic: options with different help texts, Netty's callback signatures,
  constructors, and the licence at the head of each bundle.

A few methods that only the lab calls stay in the product, such as `VotingClient.atHome`, `Ballot.sign` and `Wrapping.wrapInstead`.
They work on private parts, so moving them would mean making those public. `MaskIssuer` can still leave a note unwrapped, which lets
tests make ballots without ML-KEM. No server accepts an order for one. A search for methods that the product never calls found 13 in all. The others read a
count, copy a record with one field changed, or open a tree or a client in another way. None changes what a node does.

## Names

No two classes share a name, which `ModuleRulesTest` also checks. A name says what the class does: `ReplyJudge`,
`EnvelopeBuilder` and `VoterArithmetic` were `Testimony`, `Mailbag` and `Curve`. A booth is a place where many voters share
connections. The `quorate_booth_*` metrics and the folder `web/booth` keep the older, wider sense, since operators' files name them.

## A wrong guess

We hoped that writing each thing once would cut a tenth of the product's lines. With the dead code, it cut about 240 of 58,000. The copies were
small, and the bulk is logic that stands once already.

## Splitting `client` and `organiser`

`organiser` was seven programs in 32,000 lines, and `client` two. So a replica depended on the voter, and every node had mail, SQLite and OpenID on its class path.
They became nine modules in one mechanical change. [Architecture](../docs/architecture.md#modules) lists them.

| choice | why |
|---|---|
| The compiler's own tree listed what had to become public | Guessing would have opened more. It missed interfaces that only a lambda names |
| Tests' shared helpers are in `src/testing`, and each module that needs them compiles them | They use their package's insides and JUnit, so they could not be fixtures. A test jar is not built when tests are skipped |
| No rule against cycles among the registrar's packages | Storing, changing and migrating still call each other. The packages help a reader, and enforce nothing |
| Two classes may share a name | The old rule pushed authors to metaphors, where a package would do |

The price is about 450 declarations that became public. What the compiler could not see broke: a list of packages in the simulator's class loader, the page's test programs, and a module whose resources were not packed.

## The size of 0.7.0

Release 0.7.0 replaced two designs, the front door and the register's backup, and dropped the old ballots' casting. The aim was that the product's own code would end smaller than 0.6.0's, without the new features. **It did not: it is 7% larger.**

| | 0.6.0: lines | code | 0.7.0: lines | code |
|---|---|---|---|---|
| Java, without the new features | 128,677 | 88,104 | 139,500 | 95,241 |
| TypeScript, without them | 15,856 | 11,962 | 16,264 | 12,215 |
| **Both** | **144,533** | **100,066** | **155,764** | **107,456** |
| Standing service | | | 6,361 | 4,549 |
| Desk for many votes | | | 1,490 | 1,047 |
| Control room | | | 2,420 | 1,663 |
| Report | | | 619 | 420 |
| The lab, which is no part of the product | 20,796 | 14,766 | 27,322 | 19,333 |

The commits are 250c66c7 and 5f208ae3.

*Code* leaves out blank lines, comments, imports and package lines. The product is `*/src/main/*.java` outside `lab`, and `web/*/src/*.ts`. Tests, fixtures, templates and bundles are left out.

```sh
git grep -c '' COMMIT -- '*/src/main/*.java' 'web/*/src/*.ts'                                   # lines
git grep -cvE '^\s*($|//|/?\*|import |package )' COMMIT -- '*/src/main/*.java' 'web/*/src/*.ts'   # code
```

A new feature is counted by whole files. Its lines in shared files count with the rest, so that row is somewhat too high.

| feature | files |
|---|---|
| Standing service | `host`, `election.standing`, the commands `host` and `election ask`, `HostCalls`, `HostLink`, `HostedSetUp`, `HostedParties`, `SharedPort` |
| Desk for many votes | `DeskRunCommand`, `StandingDesk`, `OpenVotes`, `VoteListPages`, `OrganisationsPage`, `SitePort`, the desk's `SiteLights`, `DeskFolder`, `NextVote`, `RunOff`, `UsualOrganisations`, `VoteSummary` |
| Control room | `desk.control`, `ControlPages`, `ElectionWatch`, `BrowserCheck`, `BrowserReach`, `LineForecast`, `Margin`, `Outlook`, `StatusMetrics`, `ExtensionRequest`, `OfficeNote`, `OfficeSigner`, the page's announcement |
| Report | `results.scrutiny`, `ReportCommand`, `VoterList` |

Only `consensus` and `tlog` did not grow. The most code came in what was `organiser` (1,927 lines), `replica` (930), `net` (887), `group` (810) and what was `client` (804).
The guess was wrong because each new design does more than the one that it replaced: lights and a guard against floods, and a replicated journal. The old formats' readers stay too.
A search for names that occur only once in the product found three dead methods, of 18 lines. The duplicate finder's longest pairs are declarations, unrolled arithmetic and tests' set-ups.
