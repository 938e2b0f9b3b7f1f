# Who is a member, in a list that people keep

## The problem

Release 0.2.0 counted `Number of members,4`, a row of `#N/A` and a translated second header as members, and one person twice as
`0041` and `41`. Each is a spare credential that nobody owns. Of 17 sample lists it miscounted 7. It also kept only
three columns, and then erased the secret, so a list with its addresses under `Courriel` ended with codes and nowhere to send them.

## Refuse, leave out or warn

| option | verdict |
|---|---|
| Leave doubtful rows out, with a warning | A wrong guess takes away a vote, and warnings scroll past. It would also change which rows a version 1 secret covers |
| Count them, with a warning | What 0.2.0 did for some. Nobody reads a warning above the number that they wanted |
| Refuse by line, with `--keep-line` to overrule | Chosen. A wrong guess costs one option, and no row is ever dropped |

Once the roll is made, the same doubts only warn. So a roll that 0.2.0 made with a footer in it still gets its codes.

## Telling a footer from a member

A list of words (total, sum, count) was the first attempt, and fails at the next language or export tool. A footer's first cell
is instead unlike the other ids: it has no digit, or several words, or is a date. That is refused only at either end of the list,
and only if the row has no address. In the middle it warns, since real lists have the odd `LIFE` member. The test runs one way: among
user names, one with a digit is not odd.

`007` and `7` are documented as different ids, and in some societies they are. They are refused as one person only if the names or the
addresses agree, or if the ids look the same on a screen.

Writing the tests turned up two ways to lose members in silence that no sample had. A sort that takes in the header leaves members above
it, where they were taken for a title. Two stray quotes fold the rows between them into one cell. The first is now refused, and the second warns.

## What the checks cost

At first they tripled the time of `roll check`. In a profile, patterns took about half of the samples (the id's key and the address most),
and streams over each row's cells and characters about a fifth. Now the key is made in one loop, a plain ASCII address skips the pattern,
and the streams are loops. No check was dropped: `ShortCutsTest` holds the short cuts to the patterns, and both lists below give the same output as before.

Seconds for 4.2M rows, three runs each in turn, in a 512 MiB heap, on 32 cores with a load of about 50:

| list | 0.2.0 | with the checks, at first | now |
|---|---|---|---|
| That of `scripts/measure-set-up`, which was profiled | 4.5, 3.9, 4.6 | 12.7, 12.6, 14.2 | 5.4, 5.9, 7.7 |
| Not profiled: five columns, semicolons, quoted and accented names, three shapes of shuffled id, 3% with no address and 3% as `Name <address>` | 6.4, 5.3, 7.3 | 14.8, 16.1, 17.7 | 7.4, 8.7, 9.6 |

Not tried: a cheaper hash than SHA-256 for finding repeats, which had about a tenth of the first profile, and checking on several cores.

## A list that is sorted anew

The secret holds only a hash of the ids in order. Dealing out codes by sorted id would accept any order, but needs a second version of the secret, and still
cannot say what changed. So the ids go in a private file beside the secret, checked against that hash. Without the file, the original order works as before.

## `+tag@example.org`

An apostrophe keeps a spreadsheet from running a cell, and a mailer sends to the apostrophe too. An address made only of letters, digits and `._+-` has
no bracket, bar or `!`, so it can call nothing, and is written as it is. A spreadsheet may show an error for it. Any other address that starts like a formula goes in `<` and `>`.

The byte-order mark stays, because without it Excel garbles every accented name. Only the quote after it went, which is what strict readers refuse.

## Workbooks

A cell holds 41 where the sheet shows `0041`, so the id depends on the cell's format. Release 0.3.0 read workbooks with fastexcel-reader and knew one
shape of format. Of eight usual formats it misread six. It left `_x000D_` in cells, so one member counted twice, and it refused workbooks that other programs
write, with ISO dates or no styles.

| reader | the eight formats | escapes | ISO dates, no styles | 500,000 rows |
|---|---|---|---|---|
| fastexcel-reader 0.20.2 | gives no formatted text | left in | refused | 3.1 s for all of `roll check` |
| Apache POI, through excel-streaming-reader 5.1.2; 19 MB of jars | read `"M-"0000` and `\M\-0000` as dates | left in | read | 7.8 s for reading alone |
| Our own, on the Aalto XML parser that fastexcel used | right | decoded | read | 2.7 s for all of `roll check` |

We expected POI to settle it, and it was both wrong and slower. Its second formatter, `CellFormat`, got the five formats that we gave it right, but would
cure only the formats. So `organiser.xlsx` walks the XML itself. It applies only what makes an id: digit places, fixed text and conditions. What depends on the
reader's country is left out. Every format that hides a number shows it all the same.

## Members on another sheet, or past the last row

An export that outgrows a sheet goes on in a second one, often with no header, or is cut. 0.3.0 looked for a header, so it warned and dropped the rest.

| option | verdict |
|---|---|
| Join the sheets | A sheet of former members would get codes |
| Refuse every workbook with two sheets | Most have a sheet of notes, and `--sheet` would become a habit that hides a real continuation |
| Refuse if another sheet has an address, or something like an id, in a row | Chosen. A wrong guess costs `--sheet` |

A hidden sheet is never chosen: in one sample it was a stale export, and the only sheet with a usual heading. A list that ends exactly on row 65,536 or 1,048,576
is refused, also as CSV, since that is how a cut file gets saved.
