# Preparing an election in a browser

**Problem.** A returning officer could run the help desk in a browser, but needed a programmer for the TOML file and for ten commands around it.

| question | chosen | not chosen |
|---|---|---|
| What the form edits | The file's parsed tree. A setting changes only if its field comes back with another text | A model of the election that writes the whole file. It drops whatever it does not know, and seven settings were added on the day that it was written |
| Who judges the file | Its own reader, after each save. Unfinished work is kept | Checks on each field, which would state every rule twice. The price is one complaint at a time, in English |
| How steps run | The commands' own classes, on a thread, with the page as their terminal | A process for each command. The set-up's question needs a terminal, and `--yes` would sign unseen |
| Where the state is | In the commands' own files, so a kill needs no recovery | A record of the stage, which could disagree with them |
| Who may prepare | A new role, the organiser | The officer. Whoever uploads the list or prints letters can take votes, and the threat model says that an officer cannot |
| The voting site | A folder, and a zip of it | Serving it from the desk would make voting depend on the desk |
| Uploads | Jakarta Mail's multipart parser, which the mailer already brings, over a spooled file. Only an organiser's upload is read | Another library, or a script in the page |

Three faults were found by reading, before it ran. `DeskPrepareTest` has a case for each.

- An edit after the signing could have been followed by codes for the earlier election. So any edit deletes the note that the set-up is done.
- A set-up that has nothing left to do ends within a second, perhaps before the desk's own registrar has asked. So the coordinator's end also ends her job.
- An address that is corrected at the desk before the mailing was still the old one in the file of codes. So each mailing first brings that file up to the register.

A script drove Chromium through the guide's trial once, with the desk on TLS: a bad list, the form, the preview, the set-up with seven nodes, the mails, a late member, a lost code, two ballots, a reminder, an early close and the result.
axe-core found nothing on twelve of those views. The tests send the same forms without a browser.

The upload pages were given 37 other spellings of an election file and 66 of a list. One was misread: a section's name in full-width letters became a section of its own. It no longer does, and the page now names every section.
An upload over a slow link was cut off by the server's limit of 20 s. The JDK has one limit for the whole process, so it is raised only where no public port shares it.
