package com.dalmorapay.retrace;

import com.dalmorapay.retrace.Backlog.Item;
import io.opentelemetry.sdk.resources.Resource;
import java.io.IOException;
import java.util.List;

/** Sends the backlog to the agent in order, as counted OTLP requests. It runs on one thread. */
final class Exporter {
  static final int EXPORT_INTERVAL_MILLIS = 150;
  static final int SETTINGS_INTERVAL_MILLIS = 5000;
  static final int WAKEUP_ITEM_COUNT = 768;
  // Above its size limit, an agent can close the connection before the client reads the status.
  static final int MAX_REQUEST_BYTES = 4_000_000;

  // Added to the age in an L record. The record is repeated if its delivery takes longer.
  private static final int LOSS_MARGIN_MILLIS = 1000;
  private static final int BATCH_ITEM_COUNT = 1024;
  private static final long NO_WATERMARK = 0; // Of a batch that does not end its round.

  private final Agent agent;
  private final Recorder recorder;
  private final RequestEncoder encoder;
  private final String processId = Visit.generateId();
  private final AgentConnection connection;
  private long sequence;
  private long previousWatermark = Threads.readClockMillis();
  private boolean hasSentFinalExport;

  Exporter(Agent agent, Recorder recorder, Resource resource) {
    this.agent = agent;
    this.recorder = recorder;
    encoder = new RequestEncoder(resource);
    connection = new AgentConnection(agent);
  }

  void runLoop() {
    long nextSettingsMillis = Long.MIN_VALUE;
    Throwable failure = null;
    while (true) {
      long startMillis = Threads.readClockMillis();
      try {
        if (startMillis >= nextSettingsMillis && fetchSettings()) {
          nextSettingsMillis = startMillis + SETTINGS_INTERVAL_MILLIS;
        }
        exportRound();
        recorder.visitStream.maintainConnection(processId);
        if (failure != null) { // Logging needs memory, which may have been the cause.
          recorder.log.logWarning("dropped a batch: " + failure);
          failure = null;
        }
      } catch (RuntimeException | Error e) { // The end of this thread would lose every later span.
        recorder.reportLoss(previousWatermark);
        failure = e;
      }
      if (!recorder.hasFullBatch()) {
        recorder.awaitWakeup(startMillis + EXPORT_INTERVAL_MILLIS - Threads.readClockMillis());
      }
    }
  }

  /** Delivers the items that wait now. Only the last request advances the watermark. */
  private void exportRound() {
    long watermark = Threads.readClockMillis();
    int remainingCount = recorder.getItemCount();
    do {
      List<Item> batch =
          recorder.takeItems(Math.min(remainingCount, BATCH_ITEM_COUNT), MAX_REQUEST_BYTES);
      remainingCount -= batch.size();
      try {
        exportBatch(batch, remainingCount == 0 ? watermark : NO_WATERMARK);
      } finally {
        recorder.releaseItems(batch);
      }
    } while (remainingCount > 0);
    previousWatermark = watermark;
  }

  private boolean fetchSettings() {
    try {
      connection.fetchSettings();
      return !agent.token.isEmpty();
    } catch (IOException e) {
      return false; // The next export reports an agent that is unreachable or refuses requests.
    }
  }

  /** Delivers {@code batch}, except for each span that is too large or that is rejected. */
  private void exportBatch(List<Item> batch, long watermark) {
    long reportedLossMillis = recorder.takeLoss();
    long startMillis = Threads.readClockMillis();
    String lastLines = "";
    if (reportedLossMillis != Recorder.NO_LOSS) {
      lastLines = "L " + (startMillis - reportedLossMillis + LOSS_MARGIN_MILLIS) + "\n";
    }
    boolean hasContent =
        !lastLines.isEmpty() || batch.stream().anyMatch(item -> item.flush == null);
    boolean isDelivered = true;
    if (hasContent || watermark != NO_WATERMARK && !recorder.isExiting) {
      lastLines += "W " + Math.max(watermark, previousWatermark) + "\n";
      isDelivered = deliverRequest(batch, lastLines);
      hasSentFinalExport = false;
    } else if (watermark != NO_WATERMARK && !hasSentFinalExport) {
      hasSentFinalExport = deliverRequest(batch, "");
    }
    if (!isDelivered || Threads.readClockMillis() - startMillis > LOSS_MARGIN_MILLIS) {
      recorder.reportLoss(reportedLossMillis);
    }
    if (isDelivered) {
      batch.stream().filter(item -> item.flush != null).forEach(item -> item.flush.succeed());
    } else if (batch.size() > 1) {
      exportBatch(batch.subList(0, batch.size() / 2), NO_WATERMARK);
      exportBatch(batch.subList(batch.size() / 2, batch.size()), watermark);
    }
  }

  /** Repeats one request until it is accepted. Returns false if one of the spans prevents that. */
  private boolean deliverRequest(List<Item> batch, String lastLines) {
    String firstLine = "H 1 " + processId + " " + ++sequence + "\n";
    ProtobufWriter body = encoder.encodeRequest(batch, firstLine, lastLines);
    boolean hasSpans = batch.stream().anyMatch(item -> item.source != null);
    if (hasSpans && body.size > MAX_REQUEST_BYTES) {
      return false;
    }
    while (true) {
      int minDelayMillis = 0;
      try {
        AgentConnection.Response response =
            connection.postBody("/v1/traces", "application/x-protobuf", body.buffer, body.size);
        int status = response.status;
        if (status == 200) {
          return true;
        }
        recorder.log.logWarning("cannot export to " + agent.url + ": status " + status);
        if (hasSpans && (status == 400 || status == 413)) {
          return false;
        }
        int intervalMillis = status == 401 || status == 403 ? SETTINGS_INTERVAL_MILLIS : 0;
        minDelayMillis = Math.max(intervalMillis, response.retryAfterMillis);
      } catch (IOException | RuntimeException e) {
        recorder.log.logWarning("cannot export to " + agent.url + ": " + e);
      }
      long retryMillis = Threads.readClockMillis() + minDelayMillis;
      recorder.awaitWakeup(agent.isForeign ? SETTINGS_INTERVAL_MILLIS : EXPORT_INTERVAL_MILLIS);
      while (Threads.readClockMillis() < retryMillis) { // A wake-up must not shorten this delay.
        recorder.awaitWakeup(retryMillis - Threads.readClockMillis());
      }
    }
  }
}
