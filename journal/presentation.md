# Logo, colour, photos, order and a sole candidate

| question | options | taken |
|---|---|---|
| Are pictures signed? | Their hashes in the definition, so that a wrong photo could never be replaced. Or the site's word, as descriptions are. | The site's word. `monitor --page --election-file` compares them. |
| SVG | Most logos come so. But a script in one runs with the voting page's origin when it is opened by itself. | Refused. |
| Photos at the review | A request for a chosen candidate's photo would tell the host her vote. | Only on the ballot, and all at once. |
| A pale colour | Refuse it, or shade it. | Four shades, each mixed with black or white until text has a contrast of 4.5. |
| Random order | Unsigned, which the terminal would not know. | Term `0x24`. It is off by default, since rules often fix the order. What standing first gains was not measured. |
| Random order on paper | An order of her own would identify her paper. | The file's order. |
| An unopposed candidate | A list of one option, where nobody can vote against her. | Rule kind 5: a motion's bits, and a candidate's words. |
