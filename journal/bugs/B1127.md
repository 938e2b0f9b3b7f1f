# B1127: Ordinary member lists are refused, or blamed for the wrong cause

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** `Shares` beside `% Shares` was called two columns of one heading. The weight `3.000000` was refused. With 5,000 different weights she was told to shorten the questions.
- **Cause:** Three readers compared headings only without their punctuation. A weight could have two decimals. The manifest's limit had one message.
- **Fix:** `Headings.named` prefers the closest match, for every option that names a column. The register keeps the headings of sections and weights as they are, and numbers any others like them. Any zeros may follow a weight, except three that could be thousands. The limit's message names the larger part.
- **Test:** `CensusTest`, seen failing; `DetailsTest` and `SectionTablesTest`.
- **Cost:** None.
