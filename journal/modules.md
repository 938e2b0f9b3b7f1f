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
| `client` | `reading` the log, `casting`, the `terminal` and the `site` | `election` |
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
- **Tests of lower modules compile `lab/fixture`'s sources**, through the pom's `test.fixtures`. They need throwaway elections that
  hold every key. A test dependency on `lab` would be a cycle, and keeping those classes lower down would ship them to nodes.
- **The lab's commands join by a `ServiceLoader`** (`MoreCommands`). So `cli` names no class of the lab, and its jar can be deleted.

## Once each

| logic | where |
|---|---|
| big-endian fields | `ByteReader` and `ByteWriter`. `Format` adds the protocol's header, and `FieldCodec` its scalars, heads and times. |
| rate limits | `TokenBucket`. `RateLimit`, `Quota` and `RetryBudget` are policies over it. |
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
- The field and vector arithmetic is unrolled by limb, for speed.
- What else a duplicate finder shows is declaration, not logic: options with different help texts, Netty's callback signatures,
  constructors, and the licence at the head of each bundle.

A few methods that only drills call stay in the product, such as `VotingClient.abandon` and `postLosingFirstReply`. They work on the
client's private parts, so moving them would mean making those public.

## Names

No two classes share a name, which `ModuleRulesTest` also checks. A name says what the class does: `BallotMaker`, `ReplyJudge`,
`EnvelopeBuilder` and `VoterArithmetic` were `Inquiry`, `Testimony`, `Mailbag` and `Curve`. A booth is a place where many voters share
connections. The `quorate_booth_*` metrics and the folder `web/booth` keep the older, wider sense, since operators' files name them.

## A wrong guess

We hoped that writing each thing once would cut a tenth of the product's lines. With the dead code, it cut about 240 of 58,000. The copies were
small, and the bulk is logic that stands once already.
