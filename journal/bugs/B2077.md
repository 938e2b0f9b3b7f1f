# B2077: `election new --like` fails for a run-off in one region

State: fixed

- **Found by:** a model, as a tester of 0.6.0.
- **How it showed:** With one region's list it wrote nothing, and blamed question 4 of a file that did not exist.
- **Cause:** The other regions' sections went, and the questions still named them.
- **Fix:** Those names go too, and so does a question with no section left. If anything else does not fit the list, the file is written first, and the message names the setting.
- **Test:** `NodeCommandTest.aRunOffInOneRegionKeepsThatRegionsQuestions`.
