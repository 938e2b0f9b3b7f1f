# B504: `monitor --page` says DIFFERS of an untouched site

State: fixed

- **Found by:** a model, testing release 0.5.0
- **How it showed:** The site was built with `--election-file`, and the monitor was run without it. Every page differed.
- **Cause:** The explanations change two attributes of each page, its edition and whether it has explanations, and the monitor could not compute them.
- **Fix:** Without the file, the monitor takes just those two from the hosted first page: at most eight hex digits, and true or false. It fetches the other files under that edition and compares every byte. It says that the explanations are not checked.
- **Test:** `PageMonitorTest.withoutTheElectionFileItChecksAllButTheDescriptions` got status 3 before. It also alters pages, the script and the texts.
- **Cost:** A site that was built with `--language` or `--texts` still needs those options. Taking the texts from the host would pass one that swaps Yes and No.
- **Tried and failed:** On paper: rebuilding the site from its hosted `explanations.json`. That checks nothing more, and a 404 for that file would have kept the monitor from checking the pages.
