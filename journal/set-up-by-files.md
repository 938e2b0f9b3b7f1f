# Set-up by passing files

Set-up is now usually done [through a coordinator](set-up-by-a-coordinator.md), with these same files.

## The problem

Many organisations must agree on one manifest with no dealer, often over days, and most of their
operators will do it once. The likely failures are lost keys and human slips.

## Choices

**Files, not a protocol.** A set-up service would need trusted connections before there is a manifest to pin
them to, and everyone online at once. Each step here reads a folder, checks all of it, and adds a file or two. Any
transport will do, and a step can be run again after a crash.

**Key files are checksummed text.** The mask seed has no public key, so a backup with one wrong digit in it
would pass a comparison of public keys, and fail only at the count. The checksum ties the seed to the keys that can be
compared. They are not encrypted: a node must restart unattended, and a passphrase is one more thing to lose.

**The registrar keeps a seed, not codes.** Codes must exist to make the roll, but may go out only once the manifest is signed.
Writing them at the first step leaves a file that can be sent too early. With a seed, no code exists until
`roll issue` has checked the manifest, and has checked every code against the roll in it. That check is what
catches an organiser who swapped the roll. The seed is tied to a hash of the list's ids, so that
codes cannot go to a list that changed in between.

**One manifest for a definition.** Standby masks derive from the definition, which is all that exists when the tables are
made. Our first version would sign the same definition again with another roll, and any key on both
would have had the same masks. An authority now records what it signed, beside its key file. [That was not enough](second-elections.md).

**TOML, with local times and a named zone.** JSON has no comments, and YAML reads `no` as a boolean, which is
a poor trait in a file about yes/no questions. An offset alone invites a winter offset on a summer date. So a time is local
to a named zone, and an offset that disagrees with the zone is refused.

## The member list

The header row settles the separator: of comma, semicolon, tab and bar, the one that splits the row with the
`member_id` heading into the most columns. Counting separators over the file, the usual way, is misled by
titles and by commas in names.

An encoding is never guessed, since a wrong guess puts a garbled name on a member's letter without a word.

An extra member is an extra credential, so the dangerous misreading is a row that is not a member. We ran 59 re-saved
variants of a small list through `roll check`. 56 gave the expected result, and two empty ones were rightly refused. One was
misread: a closing fence of backquotes became a sixth member, with only a warning. An id with no letter or digit is now refused, as totals and repeated
headers are. A row with an id and nothing else still counts, with a warning, because real lists have such members.
