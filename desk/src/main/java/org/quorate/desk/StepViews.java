package org.quorate.desk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.quorate.desk.prepare.DeskJob;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.desk.prepare.OrganiserSteps.Step;
import org.quorate.registrar.DeskRefusal;

/** Shows each of the organiser's steps on its page, and takes her answers to their questions. */
record StepViews(OrganiserSteps work, StaffStore book, FormSeal seal) {
  static String pageOf(Step step) {
    return switch (step) {
      case CHECK_LIST -> "members";
      case MAKE_PREVIEW -> "preview";
      case COORDINATE, JOIN_AS_REGISTRAR, JOIN_AS_OFFICER, WITHDRAW -> "setup";
      case ISSUE_CODES, SEND_TRIAL, SEND_CODES, WRITE_LETTERS, SEND_REMINDERS, DELETE_CODES ->
          "codes";
      case CLOSE_EARLY, PUBLISH_RESULT -> "result";
    };
  }

  /** As a button and the log name it. */
  static String actionOf(Step step) {
    return step.name().toLowerCase(Locale.ROOT);
  }

  /** The command whose options its messages name. */
  private static String commandOf(Step step) {
    return switch (step) {
      case CHECK_LIST -> "roll check";
      case MAKE_PREVIEW -> "preview";
      case COORDINATE -> "election coordinate";
      case JOIN_AS_REGISTRAR, JOIN_AS_OFFICER -> "election join";
      case WITHDRAW -> "election ask";
      case ISSUE_CODES, DELETE_CODES -> "roll issue";
      case SEND_TRIAL, SEND_CODES -> "mail send";
      case WRITE_LETTERS -> "mail letters";
      case SEND_REMINDERS -> "mail remind";
      case CLOSE_EARLY -> "close";
      case PUBLISH_RESULT -> "result";
    };
  }

  void agree(String seen) {
    for (Step step : Step.values()) {
      Optional<DeskJob.View> view = work.job(step).map(DeskJob::view);
      if (view.isPresent() && FormSeal.same(seal.of("job", view.get().toString()), seen)) {
        work.job(step).ifPresent(job -> job.agreeTo(view.get()));
        work.awaitBriefly(step);
        return;
      }
    }
    throw new DeskRefusal(DeskRefusal.Reason.CHANGED_MEANWHILE);
  }

  /** Of the time before this desk started, the log tells what did not end well. */
  private Optional<DeskJob.View> view(Step step, DeskWords words) throws IOException {
    Optional<DeskJob.View> view = work.job(step).map(DeskJob::view);
    if (view.isPresent() || step.compareTo(Step.ISSUE_CODES) <= 0) {
      return view;
    }
    return book.last(StaffStore.Act.PREPARE, actionOf(step))
        .filter(line -> line.ending() != StaffStore.Ending.DONE)
        .map(
            line ->
                switch (line.ending()) {
                  case BEGUN -> earlier(DeskJob.State.STOPPED, words.get("cut_short"));
                  case STOPPED -> earlier(DeskJob.State.STOPPED, words.get("details_gone"));
                  case PARTLY_DONE -> earlier(DeskJob.State.PARTLY_DONE, words.get("details_gone"));
                  default -> earlier(DeskJob.State.FAILED, words.get("details_gone"));
                });
  }

  private static DeskJob.View earlier(DeskJob.State state, String note) {
    return new DeskJob.View(state, List.of(), note);
  }

  void fill(PageCall call, String page, boolean mayReload) throws IOException {
    Optional<Step> running = work.running();
    List<Map<String, Object>> jobs = new ArrayList<>();
    boolean asks = false;
    for (Step step : Step.values()) {
      DeskJob.View view = pageOf(step).equals(page) ? view(step, call.words).orElse(null) : null;
      if (view != null) {
        boolean isAsking = view.state() == DeskJob.State.ASKING;
        asks |= isAsking;
        String output = String.join("\n", view.lines());
        jobs.add(
            isAsking ? 0 : jobs.size(),
            Map.of(
                "label",
                call.words.get(step),
                "state",
                call.words.get(view.state()),
                "output",
                work.folder.shorten(output),
                "isFolded",
                view.state() == DeskJob.State.DONE && page.equals("setup"),
                "note",
                work.folder.shorten(view.note()),
                "hasFailed",
                view.state() == DeskJob.State.FAILED || view.state() == DeskJob.State.PARTLY_DONE,
                "command",
                (output + " " + view.note()).contains(" --") ? commandOf(step) : "",
                "question",
                isAsking ? seal.of("job", view.toString()) : ""));
      }
    }
    call.model.put("jobs", jobs);
    if (running.isPresent()) {
      String place = pageOf(running.get());
      call.model.put("running", Map.of("page", place, "label", call.words.get(running.get())));
      // Those two pages have nothing else to show meanwhile.
      boolean waits = place.equals(page) || page.equals("codes") || page.equals("result");
      call.model.put("reloads", mayReload && !asks && waits);
    }
  }
}
