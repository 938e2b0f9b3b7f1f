# What mails and letters say, and where letters go

## The postal address

Letters took the columns whose headings were on a short list. `Town/City` and `Zip/Postal Code` were not, so letters went out with a street alone, and nothing said so.

| option | fault |
|---|---|
| A longer list of whole headings | Headings are compounds, and there is no end to them |
| Any heading that holds a postal word | Takes `E-mail address`, `IP address` and `Statement`, and prints them in the envelope's window |
| Every column between two postal ones | The same, for a telephone number or a date of birth |
| Always ask for the columns | Safe, but the commands of 0.3.0 would stop working |
| A heading that is made of postal words alone | Chosen. It reads all 16 sets of headings in `LettersTest`, which we wrote ourselves, in five languages |

No vocabulary is complete, so a miss must be loud. If there is a street, town or postcode but not all three, and an unknown column adjoins them, the command stops and asks for `--address`.
A lone `Address` may hold everything, so it passes. An unknown town beside it is the case that still gets through, with only the line that names the columns used.

Mail cannot go to an address with letters outside ASCII before its `@`. Letters took that for a usable address, so such a member got neither. Both now ask one function.

A short description and the paragraph on two registrars pushed a letter onto a second sheet of US Letter, which puts every later envelope at risk. The QR code now follows the typed code directly, with the rest of the text beside it.
A long description still overflows, but the second sheet then holds no code. The preview's letters show that in print.

## Languages

A member's own cell decides, then the election's first language. Her cell wins even if the ballot is not in her language, since the mail explains how to vote and not what on.
An organiser's templates replace all the built-in words. The other choice was to fill her gaps with them, but then a Welsh member would get a mail without what the organiser had written, and no warning.

The four translations are model-translated, and no speaker has checked them. Each message says so in its last line. The preview writes them out as templates, so correcting one is editing a file.
The Welsh gives times after a colon, because a preposition would mutate the day's name, which the JDK supplies.

## What is added to an organiser's template

With two registrars, members got two mails with one subject and body, and nothing said that both codes were needed. Refusing a template that does not say so would need us to understand its text.
So the paragraph and a `[1 of 2]` are added, unless the template uses `{{registrar}}`. The election's description, link and contact follow the same rule.

## The reminder's link

The list of those who have not voted holds no codes, and the signed definition does not hold the page's address. So reminders had no link. `mail send` now notes the address in its log, which lies beside both lists.
A built-in reminder never carries the code, even when the list has one: each copy of a code is another chance to lose it.
