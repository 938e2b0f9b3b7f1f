# B53: Documents that are false

State: fixed

- **Found by:** models, in several reviews. The last reading is model-reviewed too: no person has read the documents against the code.
- **How it showed:** The changelog's upgrade step needed the new release without saying so, and called three faults fixed that remained in part. The README's burst had lost members in an earlier run.
  One row of the questions' table, one of the operators' faults and the bound on connections were wrong. A later reading found what the table below lists.
- **Cause:** They were not changed with the code, or said more than the runs showed.
- **Fix:** Every document was read whole against 303783e9: the README, the changelog, `docs/`, `docs/spec/`, the second verifier's README, every command's help, and the comments in `deploy/`.
  The false statements are corrected. The simulated table was run again. Each other section of `docs/performance.md` names the release that it is of.
- **Not compared line by line:** the arithmetic of ballots, the group and the Merkle trees, which have not changed since 0.4.0 but for the proof of a wrong table; the pacemaker; most of the drills' code.
  `scripts/check-release` checks the list of libraries. Fixes after that commit changed their own documents.
- **Test:** None: no test can show a false sentence. Names and links in the documents were compared with the source by script.
- **Cost:** None.

| document | what was false or missing |
|---|---|
| Operators | A worker's disk left out the file `order`, 0.3 GB at 4.2 million ballots, and second copies had no worked sizes. The CPU of a restart had no source. |
| Threat model | A ticket stays on the device, and not only in its tab. A close is valid in any log that extends the heads that it names. An early ticket gets a turn back every 10 s. |
| Architecture | An authority is also silent if it refuses connections. Retired folders, one package and three words were missing. |
| Auditors | An invalid record's report also lacks `questions`. `mirror` takes `--without`. |
| Changelog | The upgrade wrote the pages without the old site's options and record. Four costs were missing. |
| Performance, README | "This release" meant 0.4.0. The simulated figures had moved: a pause's p99 from 1.0 to 2.8 s, and that under teasing sealers from 11 to 23 s. The tests need more programs than were named. |
| Specifications | An answer to a fetch has about 256 KiB, and not 1 MiB. Four files, a field, the routes within a replica, three refusals and two metrics were missing. |
| Drills, mail, organisers, members | The independent check uses 360 ports, where the guide said 410 and the help 380. A reminder needs no code. Four small behaviours were missing. |
| Help | `status` named two of its five reasons to fail, and `erase` only the counter's folder. |

The code was wrong in one place: `mirror --saved --follow` wrote no `tail`, and did not say so ([B225](B225.md)).
