package org.quorate.voter.casting;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.roll.Credential;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.PostTask;
import org.quorate.voter.visit.SealTask;
import org.quorate.voter.visit.Surroundings;
import org.quorate.voter.visit.Task;
import org.quorate.voter.visit.Verdict;

/**
 * Starts a client's tasks.
 *
 * @param home the page of the one member whose client this is, or null in a booth
 */
record MemberTasks(SiteLights site, @Nullable MemberPage home) {
  /** Makes a task that posts or looks up. */
  private interface Posting {
    PostTask begin(Surroundings outside, MemberPage page);
  }

  MemberTasks atHome(ClientParts parts, double place) {
    return new MemberTasks(site, MemberPage.of(parts, place));
  }

  MemberTasks reloaded(ClientParts parts) {
    return new MemberTasks(site, home == null ? null : home.reloaded(parts));
  }

  void preferSealer(int authority) {
    if (home != null) {
      home.mailbox.put(() -> home.kept.preferSealer(authority));
    }
  }

  /** {@code cast} has her answers if she presses Cast as she comes. */
  TaskRunner<SealTask> seal(
      ClientParts parts,
      Credential credential,
      Observer observer,
      @Nullable Ticket earlier,
      boolean @Nullable [] cast) {
    MemberPage page = page(parts);
    if (earlier != null) {
      page.mailbox.put(() -> page.kept.offer(earlier));
    }
    ReplyJudge judge = new ReplyJudge(parts, credential.member(), null);
    MemberRequests requests = new MemberRequests(judge, credential, MemberRequests::noCheck);
    return new TaskRunner<>(
            page, site, requests, observer, it -> new SealTask(it, page.kept, page.lights))
        .start(cast == null ? Task::wake : task -> task.cast(cast));
  }

  /** The sealer is null for a ballot that was saved before. */
  CompletableFuture<Optional<Verdict>> post(
      ReplyJudge judge, boolean looksUpFirst, Observer observer, @Nullable Peer sealer) {
    int bytes = length(judge);
    return run(
        judge,
        looksUpFirst,
        observer,
        (outside, page) -> PostTask.through(outside, page.kept, page.lights, bytes, sealer));
  }

  CompletableFuture<Optional<Verdict>> postTo(ReplyJudge judge, boolean looksUpFirst, int replica) {
    int bytes = length(judge);
    return run(
        judge,
        looksUpFirst,
        Observer.NONE,
        (outside, page) -> PostTask.direct(outside, page.kept, page.lights, bytes, replica));
  }

  CompletableFuture<Optional<Verdict>> lookUp(ReplyJudge judge, int replica) {
    return run(
        judge,
        false,
        Observer.NONE,
        (outside, page) -> PostTask.lookUp(outside, page.kept, page.lights, replica));
  }

  private CompletableFuture<Optional<Verdict>> run(
      ReplyJudge judge, boolean looksUpFirst, Observer observer, Posting posting) {
    MemberPage page = page(judge.parts());
    // The post has paid for its look-up, as one try.
    Supplier<CompletableFuture<Optional<Verdict>>> check =
        looksUpFirst
            ? () ->
                new MemberTasks(SiteLights.NONE, null)
                    .lookUp(judge, 1 + MemberPage.draw(page.election.replicas()))
            : MemberRequests::noCheck;
    var result =
        new TaskRunner<>(
                page,
                site,
                new MemberRequests(judge, null, check),
                observer,
                outside -> posting.begin(outside, page))
            .start(Task::wake)
            .result;
    return VotingClient.linked(
        result, result.thenApply(end -> end.map(said -> ((Prepared.Refused) said).verdict())));
  }

  /** In a booth each task is some other member's. */
  private MemberPage page(ClientParts parts) {
    return home == null ? MemberPage.of(parts) : home;
  }

  private static int length(ReplyJudge judge) {
    byte[] ballot = judge.ballot();
    return ballot == null ? 0 : ballot.length;
  }
}
