# Descriptions, languages and the printed result

A bilingual trial of 0.3.0 showed French questions with English answers, candidates with no word about them, and a result
whose votes stood under one name and above the next.

## Where descriptions live

| option | verdict |
|---|---|
| In the definition | Signed, but a new format, within 64 KiB, and a dead link could never be mended. |
| In a file that `election define` leaves in the folder | Nothing to remember later. But the folder is what all parties compare and trust, and both ways of setting up would have to carry a file that nobody signs. |
| Read from the election file when the site or a mailing is made | Chosen. `quorate site` says so when the option is missing. |

They are matched to questions and candidates by position. So the command refuses a file whose signed texts differ in any way from the
manifest's, or reordering two candidates would swap their statements.

## Loading one language

0.3.0 held English twice, in the script and in `texts.json`, and that file held every translation.

| option | verdict |
|---|---|
| All five in one file | Every phone loads four that it will not read. |
| The page's script picks the file | One more round trip before the questions, 150 ms on the slow phone. |
| An HTML file for each language | Links already sent use `?lang=`, and a static host cannot follow the browser's language. |
| A script of under 1 KB in the HTML picks the file and preloads it | Chosen. The policy names it by its hash. If a host's own policy blocks it, the page is only slower. |

`quorate site` fills each file's gaps, so the script now holds only the three texts that report a failed load.

| | 0.3.0 | now |
|---|---|---|
| The page's script and English texts, gzipped bytes | 28,744 | 28,753 |
| Link to questions, ms: median and range of 9 | 1,470 (1,320 to 1,832) | 1,426 (1,336 to 1,599) |

The times are from `npm run bench 9 DevTools`, in English, with both run at once on a machine at a load above 100. They show no difference. The style sheet
and the small scripts grew by about 1.2 KB together, and French or German costs 0.9 KB more than English. Each is under 10 ms at 1.6 Mbit/s.

We expected the browser to supply dates, lists and the language's own name. Chromium has no Welsh, and falls back to the device's
language in the middle of a Welsh sentence. Where a browser lacks the language, the page now writes dates in figures and lists with commas.

Welsh has no one word for yes: the answer repeats the question's verb. "O blaid" and "Yn erbyn", for and against, read best under a motion but could
turn a negative question round, so the answers are "Ie" and "Na". All four translations are a model's, and no fluent speaker has read them.

## The preview

The real page cannot run from a disk, since browsers refuse `fetch` and workers there. A local server would be one more thing to start and
could not be mailed to a committee, and a second renderer in Java would drift from the page. The preview is one file that holds the page's own views,
around a definition with throwaway keys and no client. The tests reach every view in each language in a like way, with a scripted worker and no nodes.

## The result

A name and its votes are now one table row, which a page's end cannot part, and the question repeats at the top of each page. Translations used to stand under each
text, so a candidate was named once for each language. Each language now has its own file, in the page's own words.

With no votes, yes and no are level at exactly half, and the rule said "tied", which invites a casting vote. Hiding that in the
report would have left it in the CSV and the audit, so "no votes" is a decision of its own in all three implementations.
The CSV and JSON still say `carried` of a candidate and keep the ballot's order, because programs read them.
