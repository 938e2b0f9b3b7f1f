# Paper ballots and the device check

A federation's ballot needs postal votes, and nothing protected a member from her own device. Neither feature changes a ballot, an opening or the log's rule. Each adds a term that only the elections that use it have.

## Paper beside online

The design said that paper needs no change of format. It needs term `0x22`: without it the page and the audit would announce decisions from the online ballots alone.

| question | options | taken |
|---|---|---|
| Who signs the counts? | The officer, who can also close early. Or another key. | Another key. |
| What is on the outer envelope? | Her index, as designed: anyone could then post paper for any member. Her voting code: whoever handles the post could vote online. A tag under the registrar's secret: the registrar must be at the count. A signature: too long to type. | 40 bits of a hash of the Diffie-Hellman point between her key and the paper officer's. The officer needs only her key and the record. |
| Two registrars | A tag from each, checked against the halves of the roll, which the record lacks. | Not built. The election file is refused. |
| How are counts entered? | A total for each of the tally's answers, which for a ranking are pairs. Or papers for each distinct answer. | The second. Any sheet that adds up is then a set of valid ballots. It is more work where members choose several of many. |
| How is a ranking entered? | As for `vote --answers`, first choice first. A model that tried it saw that a counter who copies the boxes would then enter another valid ranking, unnoticed. | As the boxes stand. |
| Groups | The online groups, which can leave one paper ballot alone in a group. Groups over both kinds, which the authorities would have to await. The same rule over the envelopes alone. | The last. Totals are given for the whole election only, since the two kinds of group need not coincide. |
| Too few paper ballots in all | Publish them with a warning: the online counts are public, so one postal vote would be too. Drop them: she loses her vote. Publish only the officer's decisions: one envelope could then overturn a landslide unchecked. | Stand-in counts that give the same decisions. Every verifier's bounds and arithmetic stay as they are. |

[The stand-ins](withheld-paper-figures.md) have a page of their own.

In one cold run on three cores, 100,000 envelope codes took 6.0 s to make and 3.9 s to check.

## Check this device

| question | options | taken |
|---|---|---|
| The review's first hole: the suspect device supplies the id and the index | Print her index in every letter, which codes from the help desk would lack. Or read it from her code's first 7 letters. | The second. It costs 3 of her secret's 128 bits. The id is in the checker's own page. |
| Its second: a coercer as the second device | | Term `0x23`, off by default. Sealers refuse a test without it. |
| How does she learn the checker's address? | An option of `mail`, which could be forgotten. | It is the term's value, so every mail has it and every signer sees it. |
| How does the mark cross? | A camera in the checker, which needs a decoder. A link, which the suspect device can point at a false checker. | A link whose tab only passes it to the tab that she opened. A false host cannot reach that tab. |
| How does the disclosure cross? | A plain link, which stayed in the browser's history ([B984](bugs/B984.md)). The blinding alone: with the mark, her answers can then be tried one by one. A square of plain text: a camera offers to copy it or search for it. A key from her code, which her mail holds too. A camera in the checker: the phone's own could still read the square. A key that she types. | The last, since all that crosses in links is kept. Only it was built. |
| A device that delays the mark until it knows her choice | | She tells the checker her choice first, and it asks only once it has the mark. |
| She changes her answers after a scan | Fail the honest device ([B1100](bugs/B1100.md)). Ask her on the checker whose idea it was, which a liar can talk her through ([B1431](bugs/B1431.md)). Settle the old mark first. | The last. A liar that drops a mark sends just what an honest device would, so no rule at the checker can part them. If she ignores both pages and drops it, the check fails. |
| A sealer fails after Cast | Go on with a new session, as usual: the checker would then find another ballot, with no remedy. | The new session stops at its mark too. |

Without the term a sealer does no more arithmetic than before.
