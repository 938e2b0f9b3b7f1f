# B1045: Small faults in what is printed and verified

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Exactly two thirds printed as 66.7% beside "Lost, needs more than 2/3", and a turnout of 9.96% as 10.0% beside a missed quorum. The two verifiers disagreed about a `result` with a byte-order mark, padding or a repeated key. The ballot paper did not say which majority or how many places a question has. Wide tables lost digits on a phone, and names on A4. `audit` did not state a quorum in ballots.
- **Cause:** An exact share took any rounding. No document said which JSON a `result` may be. `PaperSheets` printed only how to mark. The tables could not wrap.
- **Fix:** An exact share is rounded towards its decision, and a turnout stays on its side of the quorum. [The record's page](../../docs/spec/record.md) specifies the file. The ballot paper has the printed result's sentence. Each figure of a table bears its column's name, so rows wrap. The status page prints every section, names those with no ballot, and explains a Schulze result.
- **Test:** `ResultPageTest`, `PaperSheetsTest`, the verifier's `beside.test.ts`, and the page's `paper.test.ts` and `every-view.test.ts`.
- **Cost:** Tables are taller.
