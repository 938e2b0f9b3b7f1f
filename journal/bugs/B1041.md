# B1041: With paper, the status page takes a result back, and words it wrongly

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** While `record/paper` could not be fetched, a page that had shown the result said "Nothing is decided". An open tab missed a recount. The page said that authorities published "these very figures", though they published only the online ones. It promised a result within minutes, and the receipt page spoke of one before the paper was counted.
- **Cause:** `fetchPaper` gave the same answer for counts that it could not fetch as for none. The page kept none, and stopped asking once it had some. Those texts were written for elections without paper.
- **Fix:** `fetchPaper` answers with counts, "none" or "unread". `KnownPaper` keeps the latest on the device. The page goes on asking the site, and draws only what has changed, so an opened section stays open. Elections with paper have their own texts.
- **Test:** `paper.test.ts`, in Chromium too.
- **Cost:** An open tab fetches `record/paper` every 15 s. It asks no node.
