# S7: When every address has moved, members reach nobody; a node stopped during an upgrade

State: fixed

- **Found by:** a model, as the tester of the operator's tools
- **How it showed:** After every node had moved, the page and `quorate vote` called only the definition's addresses, and never cast.
  The second part was one sighting, with no log and no steps.
- **Cause:** Notices came only from nodes, or from an election folder.
- **Fix:** `quorate site` copies `notices` beside the pages, and their host can replace that file. Commands read it beside the
  manifest. The page reads it when its first request fails, and repeats that request. It reads it again after n in a row that nobody has answered. Notices are signed, so the host is not trusted.
- **Test:** `NoticeCommandTest.whenEveryAddressHasMovedMembersAndAuditorsLearnThatFromTheSite`, whose site had no notices before, and
  `notices.test.ts`, in which the page had not cast after 60 s.
- **The node that stopped:** Upgrading 0.3.0 to 0.4.0 node by node showed it in 2 of 2 runs. Once three of four replicas were new,
  the last old one was sent a committed block of a format that it did not know, and stopped with "unknown format version". The
  changelog of 0.4.0 says to stop every node first. The same steps from 0.4.0 to this release stopped no node in one run, and the log
  held 15 ballots for 15 receipts: sequencers of the two releases use different paths. Nothing was changed for this part.
- **Cost:** One more request to the site by a command, and by a page in an outage. Somebody must give the host the newest file.
