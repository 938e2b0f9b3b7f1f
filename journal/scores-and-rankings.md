# Scores and rankings

A federation elects its officers by ranking, and 0.5.0 could only mark boxes. Only sums are ever opened, so a method must follow from sums of bits,
and the ballot's one proof (every bit is 0 or 1) must cover its rule. So an implied bit became any linear form of a question's sent bits. No equation changed.

## Bits

| choice | options weighed | taken |
|---|---|---|
| A score | Binary digits take 3 answers for 0 to 5, but abstention needs an implied bit for each, so 6 bits; 8 for 0 to 10. A score has several spellings, and only the total comes out. One bit for each score takes 6 and 11. | One for each score. It costs the same at the default, and gives the distribution. |
| A score as a question for each option, as the design had it | It needs no new format, but nothing would say which questions compete, and she could abstain on single options, so that totals could not be compared. | A kind of its own. |
| Abstaining on a ranking | The design had none, and all zeros is the reversed order, so a blank would have voted. An implied bit for each pair takes 21 more at seven options. One for each pair of neighbours takes 6, since with no cycle those clear the rest. | Neighbours. A test tries all 65,536 sets of answers for six options, and finds 720 orders and one abstention. |
| Equal ranks and partial rankings | They need both directions of each pair, and a slack bit for each ordered triple: over 400 bits at seven options, against 63. | Left out. Scores serve that need. |

Points can reach eleven times the weight cast, so these kinds limit `b` to 48, and every figure stays exact in JavaScript.

## Ties

The first idea was to order Schulze's options by how many others each beats. That is wrong: with ballots ABC and CAB, A beats B and C is level with both, so A would win
though C is unbeaten. An option is now elected only if it has a place in every order that extends "beats", and not elected only if it has one in none. For points that is the rule that options already had.

The rules are checked against Schulze's example of 45 voters and the Tennessee example for Borda. The second verifier finds strongest paths by another algorithm than Java and the page.

## The page

Dragging needs a second way for keyboards and screen readers, and an initial order that a hurried member casts unchanged. Each option has the browser's own list of numbers instead, as on a paper ballot, and none is chosen at first.
