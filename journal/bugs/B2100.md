# B2100: The site's page is silent on figures that the report marks

State: fixed

- **Found by:** a model, trying the product as a new user would.
- **How it showed:** Among 26 ballots, two had weight 5. The report marked three questions as able to show a vote, and the site's page marked one.
- **Cause:** The audit counts the ballots of each weight. The page has only a group's ballots and weight, and took "not proved few" for "enough".
- **Fix:** The page has three answers. With one weight, or with two on a question that every ballot of the table holds, the sums give the number of each weight, and so the audit's mark. Where they prove nothing, the page warns that it cannot tell.
- **Test:** `every-view.test.ts` wants the report's mark or that warning on every table, and three of its four elections failed before. `sections.test.ts`, "a rare weight".
- **Other ways, not built:** The authorities could publish each group's ballots by weight, and the page would then always know. That changes the form of their result, and copies that are already published would still need this rule. Reading `result.json` would trust the host, and the site need not have that file.
- **Cost:** With three weights or more, most tables on the page carry the warning, even where every weight has many ballots.
